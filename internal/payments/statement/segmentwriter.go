package statement

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
)

const (
	// maxSegmentSize bounds what a reader scans before its first block.
	maxSegmentSize = 32 << 20
	// minSegmentCount is the number of segments that fit into any size limit.
	minSegmentCount = 4
)

// segmentWriter appends to an Index. It never continues the segment of an earlier process or of a failed
// write, which may end in a partial frame.
type segmentWriter struct {
	index Index
	// sizeLimit is in bytes, or 0 for none.
	sizeLimit int64
	// name is that of the open segment, which has room for freeSize bytes.
	name     string
	freeSize int64
}

func (w *segmentWriter) writeExtract(stored *extract) error {
	frame, flags := w.index.encodeFrame(stored), os.O_WRONLY|os.O_CREATE|os.O_APPEND
	if w.freeSize <= 0 {
		segmentSize := int64(maxSegmentSize)
		err := os.MkdirAll(w.index.directory, 0o700)
		if err == nil && w.sizeLimit > 0 {
			segmentSize = min(segmentSize, w.sizeLimit/minSegmentCount)
			err = w.removeOldSegments(w.sizeLimit - segmentSize)
		}
		if err != nil {
			return err
		}
		w.name, w.freeSize, flags = formatSegmentName(stored.first), segmentSize, flags|os.O_TRUNC
	}
	file, err := os.OpenFile(filepath.Join(w.index.directory, w.name), flags, 0o600)
	if err == nil {
		_, err = file.Write(frame)
		err = errors.Join(err, file.Close())
	}
	if w.freeSize -= int64(len(frame)); err != nil {
		w.freeSize = 0
	}
	return err
}

func (w *segmentWriter) removeOldSegments(keptSize int64) error {
	segments, err := os.ReadDir(w.index.directory)
	for _, segment := range slices.Backward(segments) {
		info, err := segment.Info()
		if err != nil {
			return err
		}
		if keptSize -= info.Size(); keptSize >= 0 {
			continue
		}
		if err := os.Remove(filepath.Join(w.index.directory, segment.Name())); err != nil {
			return err
		}
	}
	return err
}
