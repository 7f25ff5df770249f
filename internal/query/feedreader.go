package query

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// The delay before a failed subscription is repeated doubles between these bounds.
	minResubscribeDelay, maxResubscribeDelay = 50 * time.Millisecond, time.Second
	unsubscribeTimeout                       = time.Second
	epochCheckInterval                       = 50 * time.Millisecond
	// sourceOverlap is the time for which a replaced source of pages stays subscribed, so that the change leaves no gap.
	sourceOverlap = 500 * time.Millisecond
	// feedQueueLength bounds the confirmed pages that wait for the consumer. Further ones are dropped.
	feedQueueLength = 64
)

// StreamTransport is a Transport that passes each part of the answer to handlePart, on one goroutine. handlePart must not
// block or retain part. Its error ends the query.
type StreamTransport func(ctx context.Context, replicaID int, payload []byte, handlePart func(part []byte) error) error

// SetStreamTransport enables FollowFeed. It must precede every other use of the reader.
func (r *Reader) SetStreamTransport(transport StreamTransport) { r.streamTransport = transport }

// FollowFeed calls consume with pages of the member's feed that f+1 voters confirm, until ctx ends. Pages may be missing,
// repeated or out of order, and there is none for a participant or from replicas of v0.5.0, so history must fill the gaps.
func (r *Reader) FollowFeed(ctx context.Context, consume func(*FeedPage)) {
	if r.streamTransport == nil || r.IsParticipant() {
		<-ctx.Done()
	}
	for ctx.Err() == nil {
		follower := &feedFollower{
			Reader: r, tally: newFeedTally(r.GetEpochs().Latest(), r.ranking.preferred),
			pages: make(chan []byte, feedQueueLength), sourceChanges: make(chan struct{}, 1),
		}
		follower.followEpoch(ctx, consume)
	}
}

// feedFollower is FollowFeed within the epoch of its tally.
type feedFollower struct {
	*Reader
	// pages holds the confirmed encodings.
	pages chan []byte
	// sourceChanges signals a change of tally.pageSource.
	sourceChanges chan struct{}

	mutex sync.Mutex
	tally *feedTally
}

func (f *feedFollower) isEpochCurrent() bool {
	return f.GetEpochs().Latest().Epoch == f.tally.committee.Epoch
}

// followEpoch returns when ctx or the epoch has ended.
func (f *feedFollower) followEpoch(ctx context.Context, consume func(*FeedPage)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own := f.tally.own
	go f.keepSubscribed(ctx, own, FeedPages)
	for _, voter := range f.tally.committee.ListVoters() {
		if voter != own {
			go f.keepSubscribed(ctx, voter, FeedDigests)
		}
	}
	go f.keepSourceSubscribed(ctx)
	ticker := time.NewTicker(epochCheckInterval)
	defer ticker.Stop()
	for ctx.Err() == nil && f.isEpochCurrent() {
		select {
		case encoded := <-f.pages:
			if page := new(FeedPage); protocol.Decode(encoded, page) == nil {
				raiseSequence(&f.confirmedSequence, page.Last)
				consume(page)
			}
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// keepSourceSubscribed takes pages from tally.pageSource while that is not the member's own replica.
func (f *feedFollower) keepSourceSubscribed(ctx context.Context) {
	for ctx.Err() == nil {
		f.mutex.Lock()
		source := f.tally.pageSource
		f.mutex.Unlock()
		sourceContext, cancel := context.WithCancel(ctx)
		if source != f.tally.own {
			go f.keepSubscribed(sourceContext, source, FeedPages)
		}
		select {
		case <-f.sourceChanges:
		case <-ctx.Done():
		}
		time.AfterFunc(sourceOverlap, cancel)
	}
}

func (f *feedFollower) keepSubscribed(ctx context.Context, replica protocol.MemberID, mode FeedMode) {
	request := Request{Kind: KindFeed, Epoch: f.tally.committee.Epoch, Index: uint32(mode), Listing: rand.Uint64()}
	for delay := minResubscribeDelay; ctx.Err() == nil; delay = min(2*delay, maxResubscribeDelay) {
		subscription := &feedSubscription{follower: f, replica: replica, mode: mode}
		startTime := time.Now()
		_ = f.streamTransport(ctx, int(replica), protocol.Encode(&request), subscription.handlePart) // Other replicas, or history, stand in.
		if time.Since(startTime) > maxResubscribeDelay {
			delay = minResubscribeDelay
		}
		_ = wait.Sleep(ctx, delay) // The loop checks ctx.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unsubscribeTimeout)
	defer cancel()
	request.Index = uint32(FeedOff)
	_, _ = f.transport(ctx, int(replica), protocol.Encode(&request)) // A subscription also ends with its connection.
}

// addDigest is feedTally.addDigest, and passes on its results.
func (f *feedFollower) addDigest(replica protocol.MemberID, digest protocol.Hash, page []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	source := f.tally.pageSource
	if confirmed := f.tally.addDigest(replica, digest, page); confirmed != nil && f.isEpochCurrent() {
		select {
		case f.pages <- confirmed:
		default:
		}
	}
	if f.tally.pageSource != source {
		wait.Notify(f.sourceChanges)
	}
}

// feedSubscription parses the parts of one response.
type feedSubscription struct {
	follower *feedFollower
	replica  protocol.MemberID
	mode     FeedMode
	// page holds the fragments so far.
	page []byte
}

func (s *feedSubscription) handlePart(part []byte) error {
	if len(part) == 0 {
		return errors.New("the part of a feed is empty")
	}
	switch partType, data := part[0], part[1:]; {
	case partType == FeedPartDigest && len(data) == sha256.Size:
		s.follower.addDigest(s.replica, protocol.Hash(data), nil)
	case partType != FeedPartFragment && partType != FeedPartEnd || s.mode != FeedPages:
		return fmt.Errorf("a feed of mode %d has a part of type %d with %d bytes", s.mode, partType, len(data))
	case len(s.page)+len(data) > MaxFeedPageSize:
		return fmt.Errorf("the page of a feed exceeds %d bytes", MaxFeedPageSize)
	default:
		s.page = append(s.page, data...)
		if partType == FeedPartEnd {
			s.follower.addDigest(s.replica, sha256.Sum256(s.page), s.page)
			s.page = nil
		}
	}
	return nil
}
