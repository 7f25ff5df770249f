package reconcile

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/durablefile"
)

// markerFileName is a file that says that the outbox was created here or has passed the proof. It holds a
// signature of its own inode number and that of its directory, so it is invalid in a copy.
const markerFileName = "verified"

// signatureOptions keep the signatures of this package apart from those of requests.
var signatureOptions = &ed25519.Options{Context: "viewsync outbox, version 1"}

func (r *Reconciler) signStatement(statement []byte) ([]byte, error) {
	return r.GetKey().Sign(nil, statement, signatureOptions)
}

// isSignedByMember also accepts retired keys, so that a rotation invalidates no outbox.
func (r *Reconciler) isSignedByMember(statement, signature []byte) bool {
	return slices.ContainsFunc(r.Reader.GetEpochs().Latest().ClientKeys, func(key protocol.ClientKey) bool {
		return key.Member == r.Identity.Member && ed25519.VerifyWithOptions(key.PublicKey[:], statement, signature, signatureOptions) == nil
	})
}

// IsTrusted reports whether the records in the outbox are known to be genuine, although some may be
// missing. It is safe for concurrent use.
func (r *Reconciler) IsTrusted() bool { return r.isTrusted.Load() }

// OpenOutbox sets Outbox. It reads a copy in full, and discards one that Reconcile could not prove complete.
func (r *Reconciler) OpenOutbox(ctx context.Context, maxOpenFiles int) error {
	err := r.readMarker()
	if err == nil && outbox.IsNew(r.Directory) {
		err = r.writeMarker()
	}
	if err == nil {
		r.Outbox, err = outbox.Open(ctx, r.Directory, r.Identity, maxOpenFiles, r.Logger)
	}
	if err != nil || r.IsTrusted() {
		return err
	}
	if err = r.verifyCopy(ctx); errors.Is(err, outbox.ErrUnusable) {
		err = r.Outbox.Discard(ctx, err)
	}
	if err == nil && len(r.Outbox.ListSummaries()) == 0 {
		err = r.writeMarker() // It holds nothing that the ledger could prove.
	}
	if err != nil {
		return errors.Join(err, r.Outbox.Close())
	}
	return nil
}

// verifyCopy checks that the digests which Reconcile compares with the ledger's are those of the records. The
// ledger has no digest of version 1, so the gateway that collected those records must have signed theirs.
func (r *Reconciler) verifyCopy(ctx context.Context) error {
	r.Logger.Info("gateway is verifying a copied outbox")
	version1Digest, err := r.Outbox.Verify(ctx)
	if err == nil && !r.isSignedByMember(r.formatVersion1Statement(version1Digest), r.Outbox.GetProgress().Version1Signature) {
		return fmt.Errorf("%w: no gateway of this member has signed its payments of protocol version 1 as complete", outbox.ErrUnusable)
	}
	return err
}

func (r *Reconciler) formatVersion1Statement(digest protocol.Hash) []byte {
	return fmt.Appendf(nil, "version 1 payments %x %x", r.Identity.Cluster[:], digest[:])
}

func (r *Reconciler) readMarker() error {
	if err := os.MkdirAll(r.Directory, 0o700); err != nil {
		return err
	}
	marker, err := os.OpenFile(filepath.Join(r.Directory, markerFileName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer marker.Close()
	markerInfo, markerError := marker.Stat()
	directoryInfo, directoryError := os.Stat(r.Directory)
	if err := errors.Join(markerError, directoryError); err != nil {
		return err
	}
	r.markerStatement = fmt.Appendf(nil, "outbox %d %d", markerInfo.Sys().(*syscall.Stat_t).Ino, directoryInfo.Sys().(*syscall.Stat_t).Ino)
	signature, err := io.ReadAll(io.LimitReader(marker, ed25519.SignatureSize))
	r.isTrusted.Store(err == nil && r.isSignedByMember(r.markerStatement, signature))
	return nil
}

// writeMarker syncs, since a migrated outbox that lost its marker would count as an unsigned copy.
func (r *Reconciler) writeMarker() error {
	path := filepath.Join(r.Directory, markerFileName)
	signature, err := r.signStatement(r.markerStatement)
	if err = errors.Join(err, os.WriteFile(path, signature, 0o600), durablefile.Sync(path), durablefile.Sync(r.Directory)); err == nil {
		r.isTrusted.Store(true)
	}
	return err
}
