package election

import (
	"bytes"
	"context"
	"slices"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// Probes carry revocations only between gateways that run at the same time and reach each other. The paying gateway
// therefore also orders a record of each, which reaches every outbox. See journal/bugs/x3106-revocations-are-ordered.md.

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
