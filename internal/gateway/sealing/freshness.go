package sealing

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// An envelope cannot be recalled, and f+1 replicas may be stale. The gateway therefore encrypts only for keys and owners that it
// has read at or after a barrier of the last envelope.PropagationTime. See journal/key-freshness.md.

const (
	// renewalAge is the age of the confirmed owners from which an executed request renews them in the background.
	renewalAge = envelope.PropagationTime / 2
	// minRenewalInterval matters only while requests take longer than renewalAge.
	minRenewalInterval = 100 * time.Millisecond
	// beforeAnyTime precedes every result of Config.ReadClock.
	beforeAnyTime = time.Duration(math.MinInt64)
)

// barrier states that every block which was saved before time is at or below sequence. A request that was sent at time and has
// executed in block sequence proves that.
type barrier struct {
	// time is a result of Config.ReadClock.
	time     time.Duration
	sequence protocol.Sequence
}

// confirmedOwners holds the owners as of barrier. The keyring's latest keys are as recent.
type confirmedOwners struct {
	table   *ownerTable
	barrier barrier
	// version is the oldest under which table may have cached a creditor.
	version protocol.Version
}

func (s *Sealer) getVersion() protocol.Version { return s.config.Ledger.GetEpochs().Latest().Version }

func (s *Sealer) knowsActivation() bool {
	return s.hasReadActivation.Load() || s.getVersion() >= payment.CompactVersion
}

// raiseBarrier returns the latest barrier, which includes added.
func (s *Sealer) raiseBarrier(added barrier) barrier {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latestBarrier.time = max(s.latestBarrier.time, added.time)
	s.latestBarrier.sequence = max(s.latestBarrier.sequence, added.sequence)
	return s.latestBarrier
}

func (s *Sealer) getBarrier() barrier { return s.raiseBarrier(barrier{time: beforeAnyTime}) }

// isInvalidated reports whether InvalidateOwners has named a later block than owners reflects.
func (s *Sealer) isInvalidated(owners *confirmedOwners) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return owners.barrier.sequence < s.invalidationSequence
}

// isConfirmedSince accepts nil owners.
func (s *Sealer) isConfirmedSince(owners *confirmedOwners, earliestTime time.Duration) bool {
	return owners != nil && owners.barrier.time >= earliestTime && !s.isInvalidated(owners)
}

// InvalidateOwners makes later envelopes go to the owners and keys as of the saved block at sequence, or a later one.
func (s *Sealer) InvalidateOwners(sequence protocol.Sequence) {
	s.raiseBarrier(barrier{time: beforeAnyTime, sequence: sequence})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.invalidationSequence = max(s.invalidationSequence, sequence)
}

// ObserveExecution takes a request that was first sent after sendTime, a result of Config.ReadClock, and has executed in the
// block at sequence. With it, a steady load needs no ordered read of its own.
func (s *Sealer) ObserveExecution(sendTime time.Duration, sequence protocol.Sequence) {
	s.raiseBarrier(barrier{time: sendTime, sequence: sequence})
	if owners := s.owners.Load(); owners != nil && owners.barrier.time < s.config.ReadClock()-renewalAge {
		select {
		case s.renewals <- struct{}{}:
		default:
		}
	}
}

// RenewOwners confirms the owners and keys after the calls of ObserveExecution, until ctx ends. It orders no request.
func (s *Sealer) RenewOwners(ctx context.Context) {
	for ; ; _ = wait.Sleep(ctx, minRenewalInterval) {
		select {
		case <-ctx.Done():
			return
		case <-s.renewals:
			earliestTime := min(s.getBarrier().time, s.config.ReadClock()-renewalAge)
			_, _ = s.loadOwners(ctx, earliestTime) // SealTransfers repeats a load that has failed, and reports the error.
		}
	}
}

// getKnownOwners returns owners of any age, or nil if payment.CompactVersion may not be active.
func (s *Sealer) getKnownOwners(ctx context.Context) (*confirmedOwners, error) {
	if owners := s.owners.Load(); owners != nil || !s.knowsActivation() {
		return owners, nil
	}
	return s.loadOwners(ctx, beforeAnyTime)
}

// confirmOwners returns a table that reflects every block which was saved before earliestTime, or nil if
// payment.CompactVersion was not active at the call.
func (s *Sealer) confirmOwners(ctx context.Context, earliestTime time.Duration) (*ownerTable, error) {
	if !s.knowsActivation() || s.getBarrier().time < earliestTime {
		sendTime := s.config.ReadClock()
		version, sequence, err := s.config.OrderVersionRead(ctx)
		if err != nil {
			return nil, fmt.Errorf("order a read that confirms the keys and owners: %w", err)
		}
		if version < payment.CompactVersion {
			return nil, nil
		}
		s.raiseBarrier(barrier{time: sendTime, sequence: sequence})
		s.hasReadActivation.Store(true)
	}
	owners, err := s.loadOwners(ctx, earliestTime)
	if err != nil {
		return nil, err
	}
	return owners.table, nil
}

// FindCustomers reports for each of accountIDs whether it is an IBAN behind a settlement account, even a mistyped one. No such
// account is on the ledger, and no replica may see its ID.
func (s *Sealer) FindCustomers(ctx context.Context, accountIDs ...string) (isCustomer []bool, err error) {
	callTime := s.config.ReadClock()
	var table *ownerTable
	known, err := s.getKnownOwners(ctx)
	if known != nil {
		table = known.table
	}
	classifyAccount := func(id string) accountClass { return table.classifyAccount(payment.NormalizeAccountID(id)) }
	isUndecided := func(id string) bool { return table == nil || classifyAccount(id) == classUndecided }
	if err == nil && slices.ContainsFunc(accountIDs, isUndecided) {
		table, err = s.confirmOwners(ctx, callTime)
	}
	isCustomer = make([]bool, len(accountIDs))
	if table == nil || err != nil {
		return isCustomer, err
	}
	var mistypedIDs []string
	for index, id := range accountIDs {
		class := classifyAccount(id)
		isCustomer[index] = class == classCustomer || class == classMistyped
		if class == classMistyped {
			mistypedIDs = append(mistypedIDs, payment.NormalizeAccountID(id))
		}
	}
	mayExist := map[string]bool{}
	err = s.resolveMistypedIDs(ctx, callTime, mistypedIDs, mayExist)
	for index, id := range accountIDs {
		isCustomer[index] = isCustomer[index] && !mayExist[payment.NormalizeAccountID(id)]
	}
	return isCustomer, err
}
