package dispatch

import (
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/payment"
)

const (
	// maxClockDifference bounds the difference between block time and the gateway's clock at which it accepts a new deadline.
	maxClockDifference = 2 * time.Second
	// blockTimeLifetime is the age up to which a blockTimeSample spares a payment an ordered read.
	blockTimeLifetime = time.Minute
)

// ErrFieldUnavailable means that a request has executed nothing, because the cluster cannot honor one of its fields now.
var ErrFieldUnavailable = errors.New("nothing was sent")

// blockTimeSample is the time of the block of a reply, with the gateway's clock at the arrival of that reply.
type blockTimeSample struct{ blockTime, receivedAt time.Time }

// getClockDifference advances the block time by the monotonic clock, so it also shows a later step of the wall clock.
func (s *blockTimeSample) getClockDifference(now time.Time) time.Duration {
	return now.Sub(s.blockTime.Add(now.Sub(s.receivedAt))).Abs()
}

// checkFields returns an error if the ledger would not decode one of operations, or would compare its deadline with a time
// far from the gateway's.
func (t *Term) checkFields(operations []*operation) error {
	isConfirmed := false
	for _, candidate := range operations {
		err := t.checkFieldsByLatestBlock(candidate)
		if err != nil && !isConfirmed {
			// The term's latest block may only be old.
			if err := t.Confirm(t.lifetime); err != nil {
				return err
			}
			isConfirmed = true
			err = t.checkFieldsByLatestBlock(candidate)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	if sample == nil || now.Sub(sample.receivedAt) > blockTimeLifetime {
		return fmt.Errorf("%w: expires_at needs a block time of the last %v", ErrFieldUnavailable, blockTimeLifetime)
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
