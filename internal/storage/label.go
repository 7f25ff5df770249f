package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// FormatVersion is the version of a data directory. Files of an earlier version are read unchanged, but Open
// raises the version in the head file, so that an older build cannot mistake newer records for damage.
const FormatVersion = 2

// Identity names the replica that a data directory belongs to.
type Identity struct {
	ClusterID protocol.Hash
	Replica   protocol.MemberID
}

// label starts every segment. The head file holds that of the newest segment twice, in separate
// disk blocks, so that the loss of that segment is noticed.
//
// In every format version a label has labelSize bytes: the magic, a 32-bit version, that version's
// fields, and a checksum.
type label struct {
	version uint32
	Identity
	salt    uint32
	segment uint32
}

const (
	labelMagic = "viewsync log\x00\x00"
	labelSize  = 64
	headName   = "head"
)

// Code implements protocol.Codable.
func (l *label) Code(c *protocol.Codec) {
	magic := []byte(labelMagic)
	c.Fixed(magic)
	if string(magic) != labelMagic {
		c.Fail("label starts with %q", magic)
	}
	protocol.Uint32(c, &l.version)
	c.Fixed(l.ClusterID[:])
	protocol.Uint16(c, &l.Replica)
	protocol.Uint32(c, &l.salt)
	protocol.Uint32(c, &l.segment)
}

func (l *label) encode() []byte { return AppendChecksum(0, protocol.Encode(l)) }

func decodeLabel(data []byte) (decoded label, isValid bool) {
	content, isValid := CutChecksum(0, data)
	isValid = isValid && protocol.Decode(content, &decoded) == nil
	return decoded, isValid
}

func (l *label) checkOwner(expected Identity) error {
	switch {
	case l.version > FormatVersion:
		return fmt.Errorf("data directory has format version %d, but this program reads versions up to %d", l.version, FormatVersion)
	case l.ClusterID != expected.ClusterID:
		return fmt.Errorf("data directory belongs to cluster %s, expected cluster %s", l.ClusterID, expected.ClusterID)
	case l.Replica != expected.Replica:
		return fmt.Errorf("data directory belongs to replica %d, expected replica %d", l.Replica, expected.Replica)
	}
	return nil
}

func writeHead(fileSystem FileSystem, newest label) error {
	return updateFile(fileSystem, headName, func(file File) error {
		encoded := newest.encode()
		return overwriteRange(file, slices.Concat(encoded, make([]byte, diskBlockSize-labelSize), encoded), 0)
	})
}

// readLabel returns the label at offset in a file, with segment 0 if it is missing or invalid.
func readLabel(fileSystem FileSystem, name string, offset int64) (label, error) {
	data := make([]byte, labelSize)
	if err := ReadFileRange(fileSystem, name, data, offset); ignoreMissing(err) != nil && !errors.Is(err, io.EOF) {
		return label{}, err
	}
	if decoded, isValid := decodeLabel(data); isValid {
		return decoded, nil
	}
	return label{}, nil
}

// readHead returns the first valid label of the head file, with segment 0 if there is none.
// The second copy may also be in the second sector.
func readHead(fileSystem FileSystem) (label, error) {
	for _, offset := range []int64{0, diskBlockSize, SectorSize} {
		if head, err := readLabel(fileSystem, headName, offset); ignoreDataLoss(err) != nil || head.segment != 0 {
			return head, err
		}
	}
	return label{}, nil
}
