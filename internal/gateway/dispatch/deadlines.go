package dispatch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/payment"
)

// maxClockDifference bounds the difference between block time and the gateway's clock at which it accepts a new deadline.
const maxClockDifference = 2 * time.Second

// ErrDeadlineUnenforceable means that a request with a new deadline has executed nothing.
var ErrDeadlineUnenforceable = errors.New("the cluster cannot enforce expires_at now, so nothing was sent")

func (o *operation) hasNewDeadline() bool { return o.hasDeadline && o.mayExecute() }

func (t *Term) getClockDifference() time.Duration {
	return time.Since(time.Unix(0, t.latestBlockTime.Load())).Abs()
}

// checkDeadlines returns ErrDeadlineUnenforceable if one of operations has a new deadline that the ledger would not
// decode, or would compare with a time far from the gateway's.
func (t *Term) checkDeadlines(operations []*operation) error {
	if !slices.ContainsFunc(operations, (*operation).hasNewDeadline) || t.checkLatestBlock() == nil {
		return nil
	}
	// The term's latest block may only be old.
	if err := t.Confirm(t.lifetime); err != nil {
		return err
	}
	return t.checkLatestBlock()
}

func (t *Term) checkLatestBlock() error {
	if version := t.config.GetVersion(); version < payment.CompactVersion {
		return fmt.Errorf("%w: its protocol version is %d, expected at least %d", ErrDeadlineUnenforceable, version, payment.CompactVersion)
	}
	if difference := t.getClockDifference(); difference > maxClockDifference {
		return fmt.Errorf("%w: block time differs from the gateway's clock by %v, expected at most %v", ErrDeadlineUnenforceable, difference, maxClockDifference)
	}
	return nil
}
