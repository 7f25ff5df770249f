package pagefile

import (
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
)

// scanPages passes the bytes from start, which begins a page, up to end to visit, and returns their pages' hashes.
func (f *File) scanPages(start, end int64, visit func([]byte) error) (hashes []byte, _ error) {
	buffer, release := borrowBuffer(min(end-start, MaxTransferSize))
	defer release()
	for ; start < end; start += MaxTransferSize {
		data := buffer[:min(end-start, MaxTransferSize)]
		if err := f.readUnverified(f.name, data, start); err != nil {
			return nil, err
		}
		if err := visit(data); err != nil {
			return nil, err
		}
		hashes = appendPageHashes(hashes, data)
	}
	return hashes, nil
}

// readExtent is scanPages that fails unless the bytes were those of extent.
func (f *File) readExtent(extent Extent, visit func([]byte) error) ([]byte, error) {
	hashes, err := f.scanPages(extent.Offset, extent.getEnd(), visit)
	if err == nil && sha256.Sum256(hashes) != extent.Hash {
		err = fmt.Errorf("%s: %w: the %d bytes at offset %d have another hash", f.name, ErrDamaged, extent.Size, extent.Offset)
	}
	return hashes, err
}

// ExportExtent writes the bytes of extent and then the hashes of its pages. After an error the output is invalid.
func (f *File) ExportExtent(extent Extent, output io.Writer) error {
	writeBytes := func(data []byte) error {
		_, err := output.Write(data)
		return err
	}
	if _, err := f.VerifyRange(extent.Offset, extent.getEnd()); err != nil {
		return err
	}
	hashes, err := f.readExtent(extent, writeBytes)
	if err != nil {
		return err
	}
	return writeBytes(hashes)
}

// PrepareAppend must succeed before the caller writes beyond the initial size. It verifies the extents that
// growth replaces, since no Source has their pages under the new hashes.
func (f *File) PrepareAppend() error {
	_, err := f.VerifyRange(f.initialSize/MaxExtentSize*MaxExtentSize, f.initialSize)
	return err
}

// HashPages records the hashes of the pages that the caller has written from start up to end, which must be
// the end of a page or of the content.
func (f *File) HashPages(start, end int64) error {
	if start >= end {
		return nil
	}
	hashes, err := f.scanPages(start/PageSize*PageSize, end, func([]byte) error { return nil })
	if err != nil {
		return err
	}
	return f.writeRange(f.getHashFileName(), hashes, start/PageSize*hashSize)
}

// ExtendDescription describes the first size bytes, once HashPages has covered those beyond previous.
func (f *File) ExtendDescription(previous Description, size int64) (Description, error) {
	extents, previousExtents, keptCount := splitFile(size), splitFile(previous.Size), 0
	for keptCount < min(len(extents), len(previousExtents)) && extents[keptCount] == previousExtents[keptCount] {
		keptCount++
	}
	next := Description{Size: size, hashes: slices.Clone(previous.hashes[:keptCount])}
	if keptCount == len(extents) {
		return next, nil
	}
	hashes, err := f.readPageHashes(extents[keptCount].Offset, size)
	for _, extent := range extents[keptCount:] {
		listSize := countPages(extent.Size) * hashSize
		next.hashes, hashes = append(next.hashes, sha256.Sum256(hashes[:listSize])), hashes[listSize:]
	}
	return next, err
}
