// Package archive reads and writes archive files: runs of committed blocks with their results and
// certificates, which belong to no replica and can be verified with the cluster file alone.
package archive

import (
	"fmt"
	"path/filepath"

	"mirova.example/viewsync/internal/protocol"
)

// A file is named FIRST-LAST.archive after its sequences. It holds a fileHeader, then partCount parts
// for each sequence, then the offset of each part and of the end of the last one, as big-endian 64-bit
// integers. The header and each part end in a checksum. That of a part is seeded with its sequence and kind.
const (
	fileNameFormat = "%020d-%020d.archive"
	fileMagic      = "viewsync archive"
	formatVersion  = 1
	fileHeaderSize = len(fileMagic) + 4 + len(protocol.Hash{}) + 4
	offsetSize     = 8
	// maxPartSize exceeds the largest block and the largest results.
	maxPartSize = 16 << 20
)

// GetPath returns the archive directory of a replica directory. It is outside data/, so that it can be
// a link to another disk and survives the replacement of data/.
func GetPath(replicaPath string) string { return filepath.Join(replicaPath, "archive") }

type part int

const (
	partBlock part = iota
	partResults
	partCertificate
	partCount
)

func getPartSeed(sequence protocol.Sequence, kind part) uint32 {
	return uint32(sequence)*uint32(partCount) + uint32(kind)
}

type fileHeader struct {
	magic     [len(fileMagic)]byte
	version   uint32
	clusterID protocol.Hash
}

func newFileHeader(clusterID protocol.Hash) fileHeader {
	return fileHeader{[len(fileMagic)]byte([]byte(fileMagic)), formatVersion, clusterID}
}

// Code implements protocol.Codable.
func (h *fileHeader) Code(c *protocol.Codec) {
	c.Fixed(h.magic[:])
	protocol.Uint32(c, &h.version)
	c.Fixed(h.clusterID[:])
}

// optionalCertificate is the content of partCertificate.
type optionalCertificate struct{ certificate *protocol.Certificate }

// Code implements protocol.Codable.
func (o *optionalCertificate) Code(c *protocol.Codec) { protocol.Optional(c, &o.certificate) }

// FileRange is the run of sequences in one file.
type FileRange struct{ First, Last protocol.Sequence }

// GetFileName returns the name of the file that holds the range.
func (r FileRange) GetFileName() string { return fmt.Sprintf(fileNameFormat, r.First, r.Last) }

func parseFileName(name string) (parsed FileRange, isValid bool) {
	_, err := fmt.Sscanf(name, "%d-%d", &parsed.First, &parsed.Last)
	return parsed, err == nil && parsed.First >= 1 && parsed.First <= parsed.Last && parsed.GetFileName() == name
}
