package checkpoint

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
)

const (
	formatVersion = 1
	// maxManifestSize allows for indexes of about 100 TB.
	maxManifestSize = 128 << 20
)

// errInvalid means that the store has answered, and does not hold a usable checkpoint.
var errInvalid = errors.New("the checkpoint that the ledger names is unusable")

// Part is one of a gateway's indexes.
type Part int

// The parts of a checkpoint.
const (
	PartOutbox Part = iota
	PartIncoming
	partCount
)

// Snapshot is a part that covers the blocks up to Cursor.
type Snapshot struct {
	*recordstore.Snapshot
	Cursor protocol.Sequence
}

// Code implements protocol.Codable.
func (s *Snapshot) Code(c *protocol.Codec) {
	protocol.Uint64(c, &s.Cursor)
	protocol.Pointer(c, &s.Snapshot)
}

// manifest is the object whose hash the ledger holds.
type manifest struct {
	cluster protocol.Hash
	member  protocol.MemberID
	// parts has nil for an index that the checkpoint lacks.
	parts [partCount]*Snapshot
	// isSigned means that the store holds the signature of the current gateway key. It is not encoded.
	isSigned bool
}

// Code implements protocol.Codable.
func (m *manifest) Code(c *protocol.Codec) {
	version := uint32(formatVersion)
	if protocol.Uint32(c, &version); version != formatVersion {
		c.Fail("format version is %d, expected %d", version, formatVersion)
	}
	c.Fixed(m.cluster[:])
	protocol.Uint16(c, &m.member)
	for part := range m.parts {
		protocol.Optional(c, &m.parts[part])
	}
}

func (m *manifest) listExtents() (extents []recordstore.Extent) {
	for _, snapshot := range m.parts {
		if snapshot != nil {
			extents = append(extents, snapshot.ListExtents()...)
		}
	}
	return extents
}

func formatManifestName(hash protocol.Hash) string { return hex.EncodeToString(hash[:]) + ".manifest" }

func formatExtentName(hash protocol.Hash) string { return hex.EncodeToString(hash[:]) + ".extent" }

// listMissingExtents returns the extents whose names are not in stored.
func (s *Snapshot) listMissingExtents(stored map[string]bool) (missing []recordstore.Extent) {
	for _, extent := range s.ListExtents() {
		if !stored[formatExtentName(extent.Hash)] {
			missing = append(missing, extent)
		}
	}
	return missing
}

// isLost reports whether err of an archive.ObjectStore means that the object is missing or truncated.
func isLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) }

// readManifest returns the manifest with hash, or an empty one if hash is zero.
func (s *Service) readManifest(ctx context.Context, hash protocol.Hash) (m manifest, _ error) {
	if hash == (protocol.Hash{}) {
		return m, nil
	}
	name := formatManifestName(hash)
	size, err := s.Objects.GetSize(ctx, name)
	encoded := make([]byte, min(max(size, 0), maxManifestSize))
	if err == nil {
		err = s.Objects.ReadAt(ctx, name, encoded, 0)
	}
	switch {
	case isLost(err):
		return m, fmt.Errorf("%w; all gateways of a member must share one checkpoint store: %w", errInvalid, err)
	case err != nil:
		return m, err
	case sha256.Sum256(encoded) != hash:
		return m, fmt.Errorf("%w: %s has another hash", errInvalid, name)
	}
	if err := protocol.Decode(encoded, &m); err != nil {
		return manifest{}, fmt.Errorf("%w: %s: %w", errInvalid, name, err)
	}
	if m.cluster != s.Identity.Cluster || m.member != s.Identity.Member {
		return manifest{}, fmt.Errorf("%w: %s belongs to member %d of cluster %s", errInvalid, name, m.member, m.cluster)
	}
	key := s.GetKey()
	for _, snapshot := range m.parts {
		if snapshot != nil {
			snapshot.RestoreKey = key
		}
	}
	err = s.verifySignature(ctx, hash, key, &m)
	return m, err
}
