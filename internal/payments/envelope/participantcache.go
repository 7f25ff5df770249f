package envelope

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

const (
	// groupSize is the number of consecutive participants that a ParticipantCache reads at once.
	groupSize        = 64
	groupReadTimeout = 10 * time.Second
	// confirmationTimeout bounds how long ConfirmKeys keeps other readers waiting.
	confirmationTimeout = 3 * groupReadTimeout
	// maxConcurrentGroupReads is half of the queries that a participant may have in progress at one replica.
	maxConcurrentGroupReads = 8
)

// ParticipantReader is the part of a query.Reader that a ParticipantCache needs.
type ParticipantReader interface {
	GetEpochs() *protocol.Epochs
	GetRequiredSequence() protocol.Sequence
	ReadParticipants(ctx context.Context, first, count int) (*query.ParticipantPage, error)
	ReadParticipantRange(ctx context.Context, first, count int) (*query.ParticipantPage, error)
}

// ParticipantCache reads the keys of participants from the replicas when it first needs them. It is safe for concurrent use.
type ParticipantCache struct {
	reader ParticipantReader
	groups [protocol.MaxParticipants/groupSize + 1]groupSlot
	// confirmed is the revision of the latest ConfirmKeys, which every key for sealing reflects.
	confirmed atomic.Pointer[keyRevision]
	// hasSealed means that a caller has asked for the latest key of a participant.
	hasSealed atomic.Bool

	// mutex guards latest, and is held while it is read.
	mutex  sync.Mutex
	latest keyRevision
}

// keyRevision is a lower bound of the state that a response reflects.
type keyRevision struct {
	sequence protocol.Sequence
	// generationCount is that of query.ParticipantPage, which is 0 if it is unknown.
	generationCount uint64
}

// isAsRecentAs reports whether a response of revision r has every key that existed at block required.sequence.
func (r keyRevision) isAsRecentAs(required keyRevision) bool {
	return r.sequence >= required.sequence || required.generationCount != 0 && r.generationCount >= required.generationCount
}

type groupSlot struct {
	// loading is held during a read.
	loading sync.Mutex
	group   atomic.Pointer[participantGroup]
	// isUsed is set by each search for a latest key, and cleared by ConfirmKeys.
	isUsed atomic.Bool
}

// participantGroup is immutable.
type participantGroup struct {
	entries  []*protocol.Participant
	revision keyRevision
}

// NewParticipantCache returns a cache that covers the blocks up to reader.GetRequiredSequence.
func NewParticipantCache(reader ParticipantReader) *ParticipantCache {
	c := &ParticipantCache{reader: reader}
	c.confirmed.Store(&keyRevision{})
	return c
}

// NewDirectory returns a directory whose latest gateway keys are as recent as the last ConfirmKeys.
func (c *ParticipantCache) NewDirectory() *ClusterDirectory {
	refreshEpochs := func() error {
		ctx, cancel := context.WithTimeout(context.Background(), groupReadTimeout)
		defer cancel()
		_, err := c.readRevision(ctx) // A replica answers only a reader that knows its epochs.
		return err
	}
	return &ClusterDirectory{EpochDirectory: EpochDirectory{GetEpochs: c.reader.GetEpochs, RefreshEpochs: refreshEpochs}, FindParticipant: c.findParticipant}
}

// ConfirmKeys makes the latest gateway keys of participants reflect reader.GetRequiredSequence. It reads the changed groups
// that have been used since the previous call, so that sealing need not wait for them. Calls must not overlap.
func (c *ParticipantCache) ConfirmKeys(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	revision := keyRevision{sequence: c.reader.GetRequiredSequence()}
	if c.hasSealed.Load() {
		if revision, err = c.readRevision(ctx); err != nil {
			return err
		}
	}
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentGroupReads)
	for index := range c.groups {
		if c.groups[index].isUsed.Swap(false) {
			reads.Go(func() error {
				_, err := c.loadGroup(ctx, index, revision)
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	c.confirmed.Store(&revision)
	return nil
}

// readRevision queries the replicas only once reader.GetRequiredSequence has advanced.
func (c *ParticipantCache) readRevision(ctx context.Context) (keyRevision, error) {
	sequence := c.reader.GetRequiredSequence()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.latest.sequence < sequence {
		page, err := c.reader.ReadParticipants(ctx, 0, 0)
		if err != nil {
			return keyRevision{}, err
		}
		c.latest = keyRevision{sequence, page.GenerationCount}
	}
	return c.latest, nil
}

func (c *ParticipantCache) findParticipant(index, generation int) (*protocol.Participant, error) {
	if index >= protocol.MaxParticipants {
		return nil, nil
	}
	groupIndex, offset := index/groupSize, index%groupSize
	slot := &c.groups[groupIndex]
	var required keyRevision
	if generation == LatestGeneration {
		required = *c.confirmed.Load()
		if !slot.isUsed.Load() {
			slot.isUsed.Store(true)
			c.hasSealed.Store(true)
		}
	}
	group := slot.group.Load()
	if group != nil && group.revision.isAsRecentAs(required) && group.findEntry(offset, generation) != nil {
		return group.entries[offset], nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), groupReadTimeout)
	defer cancel()
	group, err := c.loadGroup(ctx, groupIndex, required)
	if err == nil && group.findEntry(offset, generation) == nil {
		// A rejected payment may name any key, so all misses share one query until the reader has read later blocks.
		if required, err = c.readRevision(ctx); err == nil {
			group, err = c.loadGroup(ctx, groupIndex, required)
		}
	}
	if err != nil {
		return nil, err
	}
	return group.findEntry(offset, generation), nil
}

func (g *participantGroup) findEntry(offset, generation int) *protocol.Participant {
	if offset >= len(g.entries) || generation >= len(g.entries[offset].Generations) {
		return nil
	}
	return g.entries[offset]
}

// loadGroup reads the group at index, unless the cached one is as recent as required.
func (c *ParticipantCache) loadGroup(ctx context.Context, index int, required keyRevision) (*participantGroup, error) {
	slot := &c.groups[index]
	slot.loading.Lock()
	defer slot.loading.Unlock()
	if group := slot.group.Load(); group != nil && group.revision.isAsRecentAs(required) {
		return group, nil
	}
	sequence := c.reader.GetRequiredSequence()
	page, err := c.reader.ReadParticipantRange(ctx, index*groupSize, groupSize)
	if err != nil {
		return nil, err
	}
	group := &participantGroup{entries: page.Entries, revision: keyRevision{sequence, page.GenerationCount}}
	slot.group.Store(group)
	return group, nil
}
