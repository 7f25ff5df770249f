package outgoingindex

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/durablefile"
)

// A marker is a file whose content is ignored. Unlike the signature of a manifest, it outlasts a rotation and an
// interrupted proof.
const (
	restoreMarkerName = "restored"
	originMarkerName  = "origin-known"
)

func (o *Outbox) getMarkerPath(name string) string { return filepath.Join(filepath.Dir(o.path), name) }

func (o *Outbox) writeMarker(name string) error {
	if err := storage.NewDirectory(filepath.Dir(o.path)).MakeDirectory("."); err != nil {
		return err
	}
	return durablefile.Replace(o.getMarkerPath(name), 0o600, func(io.Writer) error { return nil })
}

// WriteRestoreMarker records that the records of version 1 may come from a checkpoint.
func (o *Outbox) WriteRestoreMarker() error { return o.writeMarker(restoreMarkerName) }

// WriteOriginMarker records that NeedsVersion1Proof is accurate, even if a proof now leaves the outbox unsigned.
func (o *Outbox) WriteOriginMarker() error { return o.writeMarker(originMarkerName) }

// NeedsVersion1Proof reports whether the records of version 1 may come from a checkpoint.
func (o *Outbox) NeedsVersion1Proof() bool {
	_, err := os.Stat(o.getMarkerPath(restoreMarkerName))
	return !errors.Is(err, fs.ErrNotExist)
}

// IsFromRelease7ebecb2 reports whether that release had signed the outbox with key when it was opened.
func (o *Outbox) IsFromRelease7ebecb2(key ed25519.PublicKey) bool {
	return o.openedSignature.IsUnproved(key)
}

// HasUnknownOrigin reports whether the outbox was opened unsigned and has no marker. Release 7ebecb2 left a restored
// outbox so if it was stopped during the proof.
func (o *Outbox) HasUnknownOrigin() bool {
	_, err := os.Stat(o.getMarkerPath(originMarkerName))
	hasMarker := err == nil || o.NeedsVersion1Proof()
	return o.openedSignature.IsUnsigned() && !hasMarker
}

// ClearOpenedSignature makes IsFromRelease7ebecb2 and HasUnknownOrigin report false.
func (o *Outbox) ClearOpenedSignature() { o.openedSignature = recordstore.ManifestSignature{} }

// AcceptsUnprovedVersion1 returns the value of WithFormat1Import.
func (o *Outbox) AcceptsUnprovedVersion1() bool { return o.importsFormat1 }

// RemoveRestoreMarker records that no record of version 1 depends on a checkpoint.
func (o *Outbox) RemoveRestoreMarker() error { return os.RemoveAll(o.getMarkerPath(restoreMarkerName)) }

// MarkTrustedUntilRotation is recordstore.Store.MarkTrustedUntilRotation.
func (o *Outbox) MarkTrustedUntilRotation(key ed25519.PrivateKey) {
	o.store.Load().MarkTrustedUntilRotation(key)
}

// HasVersion1Records reports whether the outbox holds all of records, which are of version 1.
func (o *Outbox) HasVersion1Records(records []*Record) (bool, error) {
	isHeld, err := o.findVersion1Records(records)
	return !slices.ContainsFunc(records, func(record *Record) bool { return !isHeld[string(record.AppendEncoding(nil))] }), err
}

// CountVersion1Records reads every record.
func (o *Outbox) CountVersion1Records(ctx context.Context) (recordCount int, _ error) {
	err := o.store.Load().Scan(ctx, func(scanned recordstore.Record) error {
		record, err := decodeRecord(scanned.Value)
		if record.Time == 0 {
			recordCount++
		}
		return err
	})
	return recordCount, err
}
