package dispatch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/payment"
)

const (
	// maxClockDifference bounds the difference between block time and the gateway's clock at which it accepts a new deadline.
	maxClockDifference = 2 * time.Second
	// deadlineLifetime is the time for which the reply to a deadline or to its announcement spares the next one an announcement.
	deadlineLifetime = time.Minute
)

// ErrFieldUnavailable means that a request has executed nothing, because the cluster cannot honor one of its fields now.
var ErrFieldUnavailable = errors.New("nothing was sent")

// blockTimeSample is the time of the block of a reply, with the gateway's clock at the arrival of that reply.
type blockTimeSample struct {
	blockTime, receivedAt time.Time
	// deadlineReceivedAt is receivedAt of the latest reply to a deadline or to its announcement.
	deadlineReceivedAt time.Time
}

// sampleBlockTime follows the reply to operations.
func (c *completer) sampleBlockTime(blockTime time.Time, operations []*operation) {
	sample := &blockTimeSample{blockTime: blockTime, receivedAt: time.Now(), deadlineReceivedAt: c.latestBlockTime.Load().deadlineReceivedAt}
	if slices.ContainsFunc(operations, (*operation).makesTimePrecise) {
		sample.deadlineReceivedAt = sample.receivedAt
	}
	c.latestBlockTime.Store(sample)
}

func (o *operation) makesTimePrecise() bool {
	return o.kind == payment.KindAnnounceDeadlines || o.expiresAt != 0 && o.mayExecute() && !o.group.attempt.IsCancellation
}

// getClockDifference advances the block time by the monotonic clock, so it also shows a later step of the wall clock.
func (s *blockTimeSample) getClockDifference(now time.Time) time.Duration {
	return now.Sub(s.blockTime.Add(now.Sub(s.receivedAt))).Abs()
}

// checkFields returns an error if the ledger would not decode one of operations, or would compare its deadline with a time
// far from the gateway's.
func (t *Term) checkFields(operations []*operation) error {
	if err := t.refreshBlockTime(operations); err != nil {
		return err
	}
	for _, candidate := range operations {
		if err := t.checkFieldsByLatestBlock(candidate); err != nil {
			return err
		}
	}
	return nil
}

// refreshBlockTime orders an announcement if one of operations fails checkFieldsByLatestBlock, since the term's latest block
// may only be old. An earlier protocol version ignores the announcement.
func (t *Term) refreshBlockTime(operations []*operation) error {
	if !slices.ContainsFunc(operations, func(candidate *operation) bool { return t.checkFieldsByLatestBlock(candidate) != nil }) {
		return nil
	}
	_, err := t.orderFirst(t.lifetime, NewRow(payment.AppendAnnounceDeadlines(nil)))
	return err
}

func (t *Term) checkFieldsByLatestBlock(candidate *operation) error {
	if !candidate.isCompact || !candidate.mayExecute() {
		return nil
	}
	if version := t.config.GetVersion(); version < payment.CompactVersion {
		return fmt.Errorf("%w: expires_at and party details need protocol version %d, and the cluster runs version %d",
			ErrFieldUnavailable, payment.CompactVersion, version)
	}
	if candidate.expiresAt == 0 || candidate.group.attempt.IsCancellation {
		return nil
	}
	sample := t.latestBlockTime.Load()
	now := time.Now()
	if now.Sub(sample.deadlineReceivedAt) > deadlineLifetime {
		return fmt.Errorf("%w: expires_at needs a block time of the last %v", ErrFieldUnavailable, deadlineLifetime)
	}
	if difference := sample.getClockDifference(now); difference > maxClockDifference {
		return fmt.Errorf("%w: block time differs from the gateway's clock by %v, and expires_at needs at most %v",
			ErrFieldUnavailable, difference.Round(time.Millisecond), maxClockDifference)
	}
	return nil
}

// getInstruction returns what is signed at now for an operation that may execute. A block may have an earlier time than
// now, so the gateway itself expires a payment whose deadline has passed.
func (o *operation) getInstruction(now time.Time) []byte {
	if o.expiresAt.HasPassed(now) && !o.group.attempt.IsCancellation {
		return payment.AppendExpiry(nil, o.getSignedForm())
	}
	return o.getSignedForm()
}
