package election

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// Probes carry revocations only between gateways that run at the same time and reach each other. The paying gateway
// therefore also orders a record of each, which reaches every outbox, and which the ledger holds for a gateway whose outbox is behind.
// See journal/bugs/x3106-revocations-are-ordered.md.

// maxRevocationCheckAge exceeds the time from the start of one successful poll to the end of the next.
const maxRevocationCheckAge = participantPollInterval + 2*pollTimeout

func splitHashes(encoded []byte) (hashes []dispatch.RevokedHash) {
	for hash := range slices.Chunk(encoded, len(dispatch.RevokedHash{})) {
		hashes = append(hashes, dispatch.RevokedHash(hash))
	}
	return hashes
}

// keepRevocationsRecorded orders a record of each revocation, and again on each business day, so that none expires. It
// returns when own ends.
func (e *Elector) keepRevocationsRecorded(own *ownTerm) {
	ctx := own.GetLifetime()
	recorded := map[dispatch.RevokedHash]bool{}
	recordedCutoff := own.GetCutoff()
	listUnrecorded := func() []dispatch.RevokedHash {
		encoded := e.config.Revocations.Encode()
		// Earlier versions would order each record as a rejected payment.
		if len(encoded) == len(recorded)*len(dispatch.RevokedHash{}) || e.getVersion() < payment.CancellationVersion {
			return nil
		}
		return slices.DeleteFunc(splitHashes(encoded), func(hash dispatch.RevokedHash) bool { return recorded[hash] })
	}
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, probeInterval) {
		if cutoff := own.GetCutoff(); cutoff != recordedCutoff {
			recordedCutoff = cutoff
			clear(recorded)
		}
		unrecorded := listUnrecorded()
		// An error means that the term has ended.
		if own.RecordRevocations(ctx, unrecorded) == nil {
			for _, hash := range unrecorded {
				recorded[hash] = true
			}
		}
	}
	// The successor may be a gateway that this one cannot reach.
	e.hasUnrecordedRevocations.Store(len(listUnrecorded()) > 0)
}

// learnRevocations revokes each of the gateway's secrets of which outbox has a record.
func (e *Elector) learnRevocations(ctx context.Context, outbox *outgoingindex.Outbox, validHashes []byte) error {
	revoked, err := e.reads.FindRevocations(ctx, outbox, splitHashes(validHashes))
	for _, hash := range revoked {
		e.config.Revocations.Merge(hash[:])
	}
	return err
}

// followRecordedRevocations calls learnRevocations after each change of the tokens or of a standby's outbox, until ctx ends.
func (e *Elector) followRecordedRevocations(ctx context.Context) {
	var checkedHashes []byte
	var checkedSequence uint64
	for wait.Sleep(ctx, probeInterval) == nil {
		e.mutex.Lock()
		outbox := e.outbox
		sequence := e.reconciled.LastSequence
		e.mutex.Unlock()
		hashes := e.config.ListValidHashes()
		if sequence == 0 || !outbox.IsTrusted() || sequence == checkedSequence && bytes.Equal(hashes, checkedHashes) {
			continue
		}
		// The gateway's other problems name the cause of an error.
		if e.learnRevocations(ctx, outbox, hashes) == nil {
			checkedHashes = hashes
			checkedSequence = sequence
		}
	}
}

// revocationCheck is the latest time at which the gateway knew every revocation that the cluster had recorded.
type revocationCheck struct {
	time time.Time
	// validHashes is the result of Config.ListValidHashes at the latest read of the ledger's revocations.
	validHashes []byte
}

// checkLedgerRevocations follows a poll that began at pollTime. It revokes each of the gateway's secrets that the ledger
// holds as revoked, unless it has checked them before and the outbox has every later record.
func (e *Elector) checkLedgerRevocations(ctx context.Context, pollTime time.Time, isOutboxBehind bool) {
	check := &revocationCheck{time: pollTime, validHashes: e.config.ListValidHashes()}
	previous := e.revocationCheck.Load()
	if isOutboxBehind || previous == nil || !bytes.Equal(previous.validHashes, check.validHashes) {
		answers, err := e.config.Reader.CollectApplicationAnswers(ctx, payment.AppendQueryRevocations(nil))
		if err != nil {
			return // The next poll repeats it.
		}
		hashByID := map[payment.RevocationID]dispatch.RevokedHash{}
		for _, hash := range splitHashes(check.validHashes) {
			hashByID[dispatch.DeriveRevocationID(hash)] = hash
		}
		// No replica can compute the ID of a valid secret, so the word of one suffices.
		for _, answer := range answers {
			ids, _ := payment.DecodeRevocations(answer) // A replica of v0.5.0 holds none.
			for _, id := range ids {
				if hash, isValid := hashByID[id]; isValid {
					e.config.Revocations.Merge(hash[:])
				}
			}
		}
	}
	e.revocationCheck.Store(check)
	e.endFirstRevocationCheck()
}

// WaitForRecentRevocations is WaitForRevocations for a change that needs a quorum but no term. It also waits while the
// gateway has heard from neither the cluster nor a payer for maxRevocationCheckAge, since the change would execute once it does.
func (e *Elector) WaitForRecentRevocations(ctx context.Context) error {
	minCheckTime := time.Now().Add(-maxRevocationCheckAge)
	for {
		check, route := e.revocationCheck.Load(), e.GetRoute()
		// The polls of a busy gateway may time out.
		hasPayer := route.Peer != nil || route.Term != nil && route.Term.GetReplyTime().After(minCheckTime)
		if hasPayer || check != nil && check.time.After(minCheckTime) {
			return e.WaitForRevocations(ctx)
		}
		// No replica responds to a retired key.
		if err := e.checkKey(); err != nil {
			return err
		}
		if wait.Sleep(ctx, dispatch.PendingPollInterval) != nil {
			return errors.New("too few replicas have replied, so the gateway cannot ask the cluster for revoked tokens")
		}
	}
}
