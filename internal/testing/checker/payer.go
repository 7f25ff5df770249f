package checker

import (
	"crypto/sha256"
	"hash"
	"maps"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// ledgerPayer holds a member's successful claims and recorded transfers.
type ledgerPayer struct {
	claims []ledgerCall
	// isStopped means that the session of the last claim has signed a transfer with a wrong envelope key.
	isStopped    bool
	lastSequence uint64
	// undatedBound is the last block with an undated transfer or, before version 3, with any activity after one.
	undatedBound uint64
	checkpoint   [sha256.Size]byte
	// recordCounts and digests are by partition, and include the expired ones.
	recordCounts map[payment.Date]uint64
	digests      map[payment.Date]hash.Hash
	// decisionDays holds the pairs of the day of a dated reservation and that of its decision, from version 6.
	decisionDays map[[2]payment.Date]bool
}

type ledgerKey struct{ highestClaimant, lastSequence, version1Sequence uint64 }

func (l *sequentialLedger) getPayer(member int) *ledgerPayer {
	if l.payers[member] == nil {
		l.payers[member] = &ledgerPayer{recordCounts: map[payment.Date]uint64{}, digests: map[payment.Date]hash.Hash{}, decisionDays: map[[2]payment.Date]bool{}}
	}
	return l.payers[member]
}

func (l *sequentialLedger) getKey(key protocol.KeyID) *ledgerKey {
	if l.keys[key] == nil {
		l.keys[key] = &ledgerKey{}
	}
	return l.keys[key]
}

func (l *sequentialLedger) markActivity(call *ledgerCall) {
	payer := l.getPayer(call.getMember())
	payer.lastSequence, l.getKey(call.key).lastSequence = call.sequence, call.sequence
	if call.committee.Version < protocol.Version3 && payer.recordCounts[0] > 0 {
		payer.undatedBound = call.sequence
	}
}

func (p *ledgerPayer) isPayingSession(call *ledgerCall) bool {
	return p.hasLastClaim(call) && !p.isStopped
}

func (p *ledgerPayer) hasLastClaim(call *ledgerCall) bool {
	last := len(p.claims) - 1
	return last >= 0 && p.claims[last].key == call.key && p.claims[last].session == call.session
}

func (l *sequentialLedger) mayPay(call *ledgerCall) bool {
	return l.getPayer(call.getMember()).isPayingSession(call) || l.rules.IsTrial && call.session > l.getKey(call.key).highestClaimant
}

// executeTransfer executes a transfer, a cancellation or a refusal record.
func (l *sequentialLedger) executeTransfer(call *ledgerCall, data []byte) payment.Result {
	payer, date := l.getPayer(call.getMember()), l.instruction.Date
	isUnfenced := !payer.isPayingSession(call)
	isOnlyRecord := l.instruction.IsCancellation || l.instruction.Kind == payment.KindRefusal
	switch {
	case !l.mayPay(call) || isUnfenced && (isOnlyRecord || l.instruction.RequiresAcceptance):
		return payment.Result{Reason: payment.ReasonNotPayingSession}
	case date > l.today:
		return payment.Result{Reason: payment.ReasonFutureDate, IsUnfenced: isUnfenced}
	case date > 0 && date < l.cutoff || l.hasExpiredOriginal(call):
		return payment.Result{Reason: payment.ReasonExpiredDate, IsUnfenced: isUnfenced}
	case !isOnlyRecord && l.instruction.Purpose == payment.PurposeReturn && l.instruction.Amount > l.instruction.OriginalAmount:
		return payment.Result{Reason: payment.ReasonReturnExceedsOriginal, IsUnfenced: isUnfenced}
	}
	l.redirectReturn(call)
	var result payment.Result
	switch {
	case l.instruction.Kind == payment.KindRefusal:
	case l.instruction.Account == nil || l.instruction.Creditor == nil:
		refusal, isDuplicate := l.findLiquidityDuplicate(call, call.getMember() == l.agent)
		if isDuplicate {
			return refusal
		}
		if call.committee.Version >= protocol.Version5 && l.instruction.Version == 2 && !payment.IsCleanASCII(string(l.instruction.ID)) {
			return payment.Result{Reason: payment.ReasonMalformed}
		}
		result = l.applyAndRecordLiquidity(call)
	case call.committee.Version >= protocol.Version6 && l.hasFormerDebtor(call):
		return payment.Result{Reason: payment.ReasonDuplicateID, IsUnfenced: isUnfenced}
	case l.instruction.IsExpiry:
		result.Reason = payment.ReasonExpired
	case l.instruction.IsCancellation:
		result.Reason = payment.ReasonCancelled
	case l.instruction.ExpiresAt != 0 && call.time.ToTime().After(time.UnixMilli(int64(l.instruction.ExpiresAt))):
		result.Reason = payment.ReasonExpired
	default:
		result = l.applyToAccounts(call)
	}
	result.IsUnfenced = isUnfenced
	if isUnfenced {
		return result
	}
	if result.Reason == payment.ReasonWrongEnvelopeKey {
		payer.isStopped = true
		return result
	}
	if call.committee.Version >= protocol.Version4 && l.instruction.IsVersion2Return() {
		date = 0
	}
	if l.isUndatedCancellation(call) {
		date = 0
	}
	return l.addRecord(call, data, date, result)
}

func (l *sequentialLedger) isUndatedCancellation(call *ledgerCall) bool {
	return call.committee.Version >= protocol.Version6 && l.instruction.IsCancellation && !l.instruction.IsExpiry
}

// addRecord completes the result of data, which has date or none, and adds both to the signer's records.
func (l *sequentialLedger) addRecord(call *ledgerCall, data []byte, date payment.Date, result payment.Result) payment.Result {
	payer := l.getPayer(call.getMember())
	if date > 0 {
		result.Partition = l.today
	} else if payer.undatedBound < call.sequence {
		result.LastSequence = payer.getUndatedLink(call)
		payer.undatedBound = call.sequence
	}
	if date == 0 && call.committee.Version >= protocol.Version3 {
		result.Today = l.today
	}
	if payer.recordCounts[result.Partition]++; payer.digests[result.Partition] == nil {
		payer.digests[result.Partition] = sha256.New()
	}
	l.pendingRecords = append(l.pendingRecords, pendingRecord{digest: payer.digests[result.Partition], Record: payment.Record{
		Sequence: call.sequence, Index: uint32(call.index), Time: call.time.ToTime().UnixNano(),
		Instruction: data, Result: payment.AppendResult(nil, result),
	}})
	l.markActivity(call)
	return result
}

// applyToPayer executes a claim, or a read of anything but a balance.
func (l *sequentialLedger) applyToPayer(call *ledgerCall) payment.Result {
	instruction, payer := &l.instruction, l.getPayer(call.getMember())
	switch instruction.Kind {
	case payment.KindReadKey:
		if keys := call.committee.ClientKeys; int(instruction.Key) >= len(keys) || int(keys[instruction.Key].Member) != call.getMember() {
			return payment.Result{Reason: payment.ReasonNotAuthorized}
		}
		key := l.getKey(protocol.KeyID(instruction.Key))
		return payment.Result{LastSequence: key.lastSequence, Version1Sequence: key.version1Sequence}
	case payment.KindReadPartition:
		l.hashRecords()
		for _, date := range slices.Sorted(maps.Keys(payer.digests)) {
			if date >= instruction.Date && (date == 0 || date >= l.getRetentionCutoff(payer)) {
				result := payment.Result{Partition: date, PaymentCount: payer.recordCounts[date], Digest: [sha256.Size]byte(payer.digests[date].Sum(nil))}
				if date == 0 {
					result.LastSequence = payer.getUndatedLink(call)
				}
				return result
			}
		}
		return payment.Result{}
	case payment.KindClaim:
		result, key := l.describePayer(payer, call), l.getKey(call.key)
		key.highestClaimant = max(key.highestClaimant, call.session)
		if instruction.Generation != result.Generation || payer.isStopped && payer.hasLastClaim(call) {
			result.Reason = payment.ReasonNotPayingSession
			return result
		}
		payer.claims = append(payer.claims, *call)
		payer.isStopped = false
		l.markActivity(call)
		return result
	default:
		return l.describePayer(payer, call)
	}
}

// getRetentionCutoff returns the first day whose partition the ledger holds for payer.
func (l *sequentialLedger) getRetentionCutoff(payer *ledgerPayer) payment.Date {
	cutoff := l.cutoff
	for days := range payer.decisionDays {
		if days[1] >= l.cutoff {
			cutoff = min(cutoff, days[0])
		}
	}
	return cutoff
}

func (l *sequentialLedger) describePayer(payer *ledgerPayer, call *ledgerCall) payment.Result {
	result := payment.Result{
		Today: l.today, Cutoff: l.getRetentionCutoff(payer), LastSequence: payer.lastSequence,
		Generation: uint64(len(payer.claims)), IsPayingSession: payer.isPayingSession(call),
	}
	if result.Cutoff != l.cutoff {
		result.Partition = l.cutoff
	}
	for _, count := range payer.recordCounts {
		result.PaymentCount += count
	}
	if last := len(payer.claims) - 1; last >= 0 {
		result.PayingKey, result.ClaimSequence = uint16(payer.claims[last].key), payer.claims[last].sequence
	}
	return result
}
