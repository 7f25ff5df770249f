package checkpoint

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// takeoverRounds is the number of rounds for which another gateway's checkpoint must stay outdated before this one
	// publishes. Each gateway merges its own runs, so a change of the publisher uploads the whole index.
	takeoverRounds = 3
	// minUnchangedBlocks is the progress that justifies a checkpoint without a new record. Each commit is a block itself.
	minUnchangedBlocks = 1000
	uploadConcurrency  = 3
)

var errSuperseded = errors.New("another gateway has committed a checkpoint")

// Publisher keeps the member's checkpoint recent, together with those of its other gateways.
type Publisher struct {
	*Service
	// Interval is the time between two rounds.
	Interval time.Duration

	// committed is the latest hash that this publisher has tried to commit.
	committed protocol.Hash
	// observed is the ledger's hash in the last round. It has been outdated for outdatedRounds.
	observed       protocol.Hash
	outdatedRounds int
	// unreferencedRounds counts, by name, the rounds in which the checkpoint has not needed an object.
	unreferencedRounds map[string]int
	lease              uploadLease
	scrub              scrubState
}

// inventory is the member's checkpoint at the start of a round.
type inventory struct {
	hash protocol.Hash
	// manifest has only the parts that could be restored, and defect says why any other could not.
	manifest
	defect error
	stored map[string]bool
	// extents are those of all parts, including the ones that could not be restored.
	extents []recordstore.Extent
}

func (s *Service) readInventory(ctx context.Context) (current inventory, err error) {
	if current.hash, err = s.Ledger.QueryHash(ctx); err != nil {
		return inventory{}, err
	}
	if current.manifest, current.defect = s.readManifest(ctx, current.hash); current.defect != nil && !errors.Is(current.defect, errInvalid) {
		return inventory{}, current.defect
	}
	if current.parts != current.getSignedParts() {
		current.defect = fmt.Errorf("%w until it has been read in full: the current gateway key has not signed %s", errInvalid, formatManifestName(current.hash))
	}
	current.extents = current.listExtents()
	if current.stored, err = s.listObjects(ctx); err != nil {
		return inventory{}, err
	}
	current.defect = errors.Join(current.defect, current.dropIncompleteParts(current.stored))
	return current, nil
}

// getSignedParts returns the parts that a gateway can use at once, and that a new manifest may keep.
func (m *manifest) getSignedParts() (parts [partCount]*Snapshot) {
	if m.isSigned {
		return m.parts
	}
	return parts
}

func (s *Snapshot) supersedes(published *Snapshot) bool {
	if s == nil || published == nil {
		return s != nil && s.Cursor > 0
	}
	return s.Cursor >= published.Cursor+minUnchangedBlocks || s.Cursor >= published.Cursor && !s.HasRecordsOf(published.Snapshot)
}

// PublishRound publishes those of local that supersede the checkpoint, if it is this gateway's turn. The paying
// gateway goes first where there is no checkpoint. It returns the snapshot of the outbox that a new gateway could
// now use at once, or nil. A defect of the checkpoint is an error, even if the round has repaired it.
func (p *Publisher) PublishRound(ctx context.Context, local [partCount]*Snapshot, isPaying bool) (*Snapshot, error) {
	current, err := p.readInventory(ctx)
	if err != nil {
		p.scrub.failedReadCount = 0 // An outage of the store is no evidence of damage.
		return nil, err
	}
	defer func() { p.scrub.extents = current.extents }()
	signed := current.getSignedParts()
	next := manifest{cluster: p.Identity.Cluster, member: p.Identity.Member, parts: signed, isSigned: true}
	for part, snapshot := range local {
		if snapshot.supersedes(signed[part]) {
			next.parts[part] = snapshot
		}
	}
	// An unsigned outbox is better than none.
	isOutdated := next.parts != signed && (next.parts[PartOutbox] != nil || current.parts[PartOutbox] == nil)
	if p.outdatedRounds++; current.hash != p.observed || !isOutdated {
		p.observed, p.outdatedRounds = current.hash, 0
	}
	isPublisher := current.hash == p.committed && current.hash != protocol.Hash{}
	shouldUpload := isOutdated && (isPublisher || p.outdatedRounds >= takeoverRounds || isPaying && signed[PartOutbox] == nil)

	// Deletion comes first, because the upload may need the space, and stores have no common error for an exceeded quota.
	var removalError error
	if (isPublisher || shouldUpload) && local[PartOutbox] != nil {
		removalError = p.removeUnreferenced(ctx, &current, next.listExtents())
	} else {
		p.unreferencedRounds = nil
	}
	if shouldUpload {
		err = p.publishManifest(ctx, &current, next)
	}
	if errors.Is(err, errSuperseded) {
		err = nil
	}
	// The next round continues a failed upload, so that keeps its lease.
	if err == nil {
		p.releaseLease(ctx)
	}
	return current.getSignedParts()[PartOutbox], cmp.Or(err, removalError, current.defect)
}

// publishManifest uploads what the store lacks of next, commits it, and updates current.
func (p *Publisher) publishManifest(ctx context.Context, current *inventory, next manifest) error {
	if err := p.uploadParts(ctx, current, &next); err != nil {
		return err
	}
	encoded := protocol.Encode(&next)
	hash := protocol.Hash(sha256.Sum256(encoded))
	if err := p.Objects.Replace(ctx, formatManifestName(hash), encoded); err != nil {
		return err
	}
	if err := p.uploadSignature(ctx, hash, &next); err != nil {
		return err
	}
	p.committed = hash
	if isSwapped, err := p.Ledger.SwapHash(ctx, current.hash, hash); !isSwapped {
		return cmp.Or(err, errSuperseded)
	}
	p.startRetention(current)
	current.hash, current.manifest, current.extents = hash, next, next.listExtents()
	return nil
}

// uploadParts gives up once the ledger's hash has changed, since the commit would then fail.
func (p *Publisher) uploadParts(ctx context.Context, current *inventory, next *manifest) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func(expected protocol.Hash) {
		for wait.Sleep(ctx, p.Interval) == nil {
			if hash, err := p.Ledger.QueryHash(ctx); err == nil && hash != expected {
				cancel(errSuperseded)
			}
		}
	}(current.hash)
	uploads, uploadContext := errgroup.WithContext(ctx)
	uploads.SetLimit(uploadConcurrency)
	for part, snapshot := range next.parts {
		if snapshot == nil || snapshot == current.parts[part] {
			continue
		}
		for _, extent := range snapshot.listMissingExtents(current.stored) {
			_, isDamaged := current.stored[formatExtentName(extent.Hash)]
			uploads.Go(func() error { return p.uploadExtent(uploadContext, snapshot, extent, isDamaged) })
		}
	}
	err := uploads.Wait()
	return cmp.Or(context.Cause(ctx), err)
}

func (p *Publisher) uploadExtent(ctx context.Context, snapshot *Snapshot, extent recordstore.Extent, isDamaged bool) error {
	name, err := formatExtentName(extent.Hash), ctx.Err()
	if err == nil && isDamaged {
		// An unreadable object may be intact, so a failed upload must leave it in the store.
		content := bytes.NewBuffer(make([]byte, 0, extent.GetExportedSize()))
		if err = snapshot.ExportExtent(extent, content); err == nil {
			err = p.Objects.Replace(ctx, name, content.Bytes())
		}
	} else if err == nil {
		err = p.Objects.Put(ctx, name, func(output io.Writer) error { return snapshot.ExportExtent(extent, output) })
	}
	if errors.Is(err, fs.ErrExist) {
		err = p.Objects.Sync(ctx, name)
	}
	if err != nil {
		return err
	}
	p.clearDamage(name)
	return p.renewLease(ctx)
}
