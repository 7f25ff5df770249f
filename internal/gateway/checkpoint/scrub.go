package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/storage/recordstore"
)

const (
	// A round compares the sizes of scrubbedSizeCount objects, and reads objects until it has read scrubbedByteCount bytes.
	scrubbedSizeCount = 128
	scrubbedByteCount = pagefile.MaxExtentSize
	// scrubTimeout bounds the delay of a publication. What a round does not reach waits for the next one.
	scrubTimeout = 30 * time.Second
	// maxFailedReadCount is the number of rounds after which an unreadable object of a working store counts as damaged.
	maxFailedReadCount = 3
)

// scrubState is the progress of the checks of the published objects, which visit them in a cycle by hash.
type scrubState struct {
	// extents are those of the checkpoint at the end of the last round.
	extents []recordstore.Extent
	// sizeCursor and contentCursor are the hashes that were last visited.
	sizeCursor, contentCursor protocol.Hash
	// unreadable is the hash of the object whose last failedReadCount reads have failed.
	unreadable      protocol.Hash
	failedReadCount int
	// verifiedSize counts the bytes that this round has verified.
	verifiedSize int64
}

func compareExtentHash(extent recordstore.Extent, hash protocol.Hash) int {
	return bytes.Compare(extent.Hash[:], hash[:])
}

// listExtentsAfter returns all extents, which must be sorted, from the first one after cursor on.
func (s *scrubState) listExtentsAfter(cursor protocol.Hash) []recordstore.Extent {
	index, exists := slices.BinarySearchFunc(s.extents, cursor, compareExtentHash)
	if exists {
		index++
	}
	return slices.Concat(s.extents[index:], s.extents[:index])
}

// scrubExtents checks some of the published objects. The next PublishRound treats a damaged one as missing.
func (p *Publisher) scrubExtents(ctx context.Context) (firstErr error) {
	ctx, cancel := context.WithTimeout(ctx, scrubTimeout)
	defer cancel()
	slices.SortFunc(p.scrub.extents, func(a, b recordstore.Extent) int { return compareExtentHash(a, b.Hash) })
	p.scrub.extents = slices.CompactFunc(p.scrub.extents, func(a, b recordstore.Extent) bool { return a.Hash == b.Hash })
	p.scrub.verifiedSize = 0
	// A cycle can outlast the process. From a fixed start, it would then never reach the later objects.
	if len(p.scrub.extents) > 0 && p.scrub.contentCursor == (protocol.Hash{}) {
		p.scrub.contentCursor = p.scrub.extents[rand.IntN(len(p.scrub.extents))].Hash
		p.scrub.sizeCursor = p.scrub.contentCursor
	}
	for _, check := range []func(context.Context) error{p.recheckDamagedExtents, p.checkSizes, p.checkContents} {
		if err := check(ctx); err != nil && ctx.Err() == nil && firstErr == nil {
			firstErr = fmt.Errorf("read the checkpoint back: %w", err)
		}
	}
	if firstErr == nil && p.scrub.verifiedSize == 0 && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("read the checkpoint back: nothing was verified in %v: %w", scrubTimeout, ctx.Err())
	}
	return firstErr
}

// recheckDamagedExtents finds the objects that another gateway has uploaded again. It ends at one that is still damaged.
func (p *Publisher) recheckDamagedExtents(ctx context.Context) error {
	for _, extent := range p.scrub.extents {
		if !p.isDamaged(extent.Hash) {
			continue
		}
		if err := p.verifyExtent(ctx, extent); err != nil || p.isDamaged(extent.Hash) {
			return err
		}
	}
	return nil
}

func (p *Publisher) checkSizes(ctx context.Context) error {
	for index, extent := range p.scrub.listExtentsAfter(p.scrub.sizeCursor) {
		if index == scrubbedSizeCount || ctx.Err() != nil {
			return ctx.Err()
		}
		p.scrub.sizeCursor = extent.Hash
		if size, err := p.Objects.GetSize(ctx, formatExtentName(extent.Hash)); err == nil && size < extent.GetExportedSize() {
			p.ReportDamage(extent.Hash)
		} else if err != nil && !isLost(err) {
			return err
		}
	}
	return nil
}

// checkContents resumes at an object that it could not read, until that is readable or counts as damaged.
func (p *Publisher) checkContents(ctx context.Context) error {
	var readSize int64
	for _, extent := range p.scrub.listExtentsAfter(p.scrub.contentCursor) {
		if readSize >= scrubbedByteCount || ctx.Err() != nil {
			break
		}
		if err := p.verifyExtent(ctx, extent); err != nil {
			if ctx.Err() != nil {
				return err
			}
			if p.scrub.unreadable != extent.Hash {
				p.scrub.unreadable, p.scrub.failedReadCount = extent.Hash, 0
			}
			if p.scrub.failedReadCount++; p.scrub.failedReadCount < maxFailedReadCount {
				return err
			}
			p.Logger.Warn("checkpoint object is unreadable, and counts as damaged", "error", err)
			p.ReportDamage(extent.Hash)
		}
		if p.scrub.unreadable == extent.Hash {
			p.scrub.failedReadCount = 0
		}
		p.scrub.contentCursor, readSize = extent.Hash, readSize+extent.Size
	}
	return ctx.Err()
}

// verifyExtent records whether an object is damaged. The listing shows a missing one.
func (p *Publisher) verifyExtent(ctx context.Context, extent recordstore.Extent) error {
	name := formatExtentName(extent.Hash)
	p.mutex.Lock()
	start := p.resumeOffsets[name]
	delete(p.resumeOffsets, name)
	p.mutex.Unlock()
	end, err := extent.VerifyExportFrom(start, func(buffer []byte, offset int64) error { return p.Objects.ReadAt(ctx, name, buffer, offset) })
	switch p.scrub.verifiedSize += end - start; {
	case err == nil:
		p.clearDamage(name)
	case errors.Is(err, fs.ErrNotExist):
	case isLost(err) || errors.Is(err, pagefile.ErrDamaged):
		p.ReportDamage(extent.Hash)
	default:
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.resumeOffsets[name] = end
		return err
	}
	return nil
}

func (s *Service) isDamaged(hash protocol.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.damaged[formatExtentName(hash)]
}

func (s *Service) clearDamage(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.damaged, name)
}
