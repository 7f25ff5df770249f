package pagefile

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
)

// groupDigest is the truncated hash of the page hashes of MaxTransferSize bytes of an extent. A forgery needs a second preimage.
type groupDigest [16]byte

func computeGroupDigest(hashes []byte) groupDigest {
	digest := sha256.Sum256(hashes)
	return groupDigest(digest[:])
}

type extentState struct {
	Extent
	// mutex is held while the hashes of all pages are loaded.
	mutex sync.Mutex
	// groupDigests proves each later read of the hash file. It is nil until the first use of the extent.
	groupDigests atomic.Pointer[[]groupDigest]
}

// setPageHashes takes the proved hashes of all pages.
func (e *extentState) setPageHashes(hashes []byte) {
	var digests []groupDigest
	for group := range slices.Chunk(hashes, MaxTransferSize/PageSize*hashSize) {
		digests = append(digests, computeGroupDigest(group))
	}
	e.groupDigests.Store(&digests)
}

// readStoredHashes returns nil if the hash file lacks those of the pages from start up to end.
func (f *File) readStoredHashes(start, end int64) ([]byte, error) {
	hashes := make([]byte, countPages(end-start)*hashSize)
	err := f.readUnverified(f.getHashFileName(), hashes, getHashOffset(start))
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return hashes, err
}

// readPageHashes returns the proved hashes of the pages from start up to end, which are in one group of e.
func (f *File) readPageHashes(e *extentState, start, end int64) ([]byte, error) {
	if digests := e.groupDigests.Load(); digests != nil {
		group := (start - e.Offset) / MaxTransferSize
		groupStart := e.Offset + group*MaxTransferSize
		hashes, err := f.readStoredHashes(groupStart, min(groupStart+MaxTransferSize, e.getEnd()))
		if err != nil {
			return nil, err
		}
		if computeGroupDigest(hashes) == (*digests)[group] {
			return selectHashes(hashes, start-groupStart, end-start), nil
		}
	}
	hashes, err := f.loadPageHashes(e)
	if err != nil {
		return nil, err
	}
	return selectHashes(hashes, start-e.Offset, end-start), nil
}

// loadPageHashes returns the proved hashes of all pages of e, and repairs the hash file.
func (f *File) loadPageHashes(e *extentState) ([]byte, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	hashes, err := f.readStoredHashes(e.Offset, e.getEnd())
	if err == nil && (hashes == nil || sha256.Sum256(hashes) != e.Hash) {
		if hashes, err = f.recoverPageHashes(e); err == nil {
			err = f.writeRange(f.getHashFileName(), hashes, getHashOffset(e.Offset))
		}
	}
	if err == nil {
		e.setPageHashes(hashes)
	}
	return hashes, err
}

// computePageHashes fails unless the file holds the bytes of e.
func (f *File) computePageHashes(e *extentState) (hashes []byte, _ error) {
	err := f.scanUnverified(e.Offset, e.getEnd(), func(data []byte, _ int64) { hashes = appendPageHashes(hashes, data) })
	if err == nil && sha256.Sum256(hashes) != e.Hash {
		err = fmt.Errorf("%s: %w: the %d bytes at offset %d have another hash", f.name, ErrDamaged, e.Size, e.Offset)
	}
	return hashes, err
}

// recoverPageHashes computes the hashes from the file, or downloads them. It tries the download first if the
// extent ends in a hole, as one that has not been downloaded does.
func (f *File) recoverPageHashes(e *extentState) (hashes []byte, err error) {
	attempts := []func() ([]byte, error){
		func() ([]byte, error) { return f.computePageHashes(e) },
		func() ([]byte, error) {
			hashes := make([]byte, countPages(e.Size)*hashSize)
			return hashes, f.downloadRange(e, hashes, e.Size, func() bool { return sha256.Sum256(hashes) == e.Hash })
		},
	}
	suffix := make([]byte, min(e.Size, hashSize))
	if f.readUnverified(f.name, suffix, e.getEnd()-int64(len(suffix))) != nil || slices.Max(suffix) == 0 {
		slices.Reverse(attempts)
	}
	var damage, readErr, transientErr error
	for _, attempt := range attempts {
		switch hashes, err = attempt(); {
		case err == nil:
			return hashes, nil
		case errors.Is(err, errUnreadable):
			readErr = err
		case errors.Is(err, ErrDamaged):
			damage = err
		default:
			transientErr = err
		}
	}
	return nil, fmt.Errorf("%s, extent at offset %d: %w", f.name, e.Offset, cmp.Or(transientErr, readErr, damage))
}

// ExportExtent writes the bytes of extent and then the hashes of its pages. After an error the output is invalid.
func (f *File) ExportExtent(extent Extent, output io.Writer) error {
	var hashes []byte
	_, err := f.visitPages(nil, extent.Offset, extent.getEnd(), func(data []byte, _ int64) error {
		hashes = appendPageHashes(hashes, data)
		_, err := output.Write(data)
		return err
	})
	if err == nil {
		_, err = output.Write(hashes)
	}
	return err
}

// GetExportedSize returns the size of the output of File.ExportExtent.
func (e *Extent) GetExportedSize() int64 { return e.Size + countPages(e.Size)*hashSize }

// VerifySource is VerifyExport for the copy in source, to which it reports wrong bytes.
func (e *Extent) VerifySource(ctx context.Context, source Source) error {
	var downloadErr error
	err := e.VerifyExport(func(buffer []byte, offset int64) error {
		downloadErr = source.ReadExtent(ctx, e.Hash, buffer, offset)
		return downloadErr
	})
	if err != nil && downloadErr == nil {
		source.ReportDamage(e.Hash)
	}
	return err
}

// VerifyExport returns ErrDamaged unless readAt, which fills its buffer or fails, reads the output of File.ExportExtent.
func (e *Extent) VerifyExport(readAt func(buffer []byte, offset int64) error) error {
	_, err := e.VerifyExportFrom(0, readAt)
	return err
}

// VerifyExportFrom is VerifyExport from offset, which is 0 or the verifiedSize of a failed call.
func (e *Extent) VerifyExportFrom(offset int64, readAt func(buffer []byte, offset int64) error) (verifiedSize int64, _ error) {
	hashes := make([]byte, e.GetExportedSize()-e.Size)
	if err := readAt(hashes, e.Size); err != nil || sha256.Sum256(hashes) != e.Hash {
		return offset, cmp.Or(err, ErrDamaged)
	}
	buffer, release := borrowBuffer(min(e.Size, MaxTransferSize))
	defer release()
	for ; offset < e.Size; offset += MaxTransferSize {
		data := buffer[:min(e.Size-offset, MaxTransferSize)]
		if err := readAt(data, offset); err != nil || !bytes.HasPrefix(hashes[getHashOffset(offset):], appendPageHashes(nil, data)) {
			return offset, cmp.Or(err, ErrDamaged)
		}
	}
	return e.Size, nil
}
