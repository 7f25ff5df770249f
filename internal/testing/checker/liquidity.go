package checker

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// settledLiquidity is a funding or defunding that settled or, from version 4, was rejected. The reference ledger
// never evicts one, so it describes the histories in which the agent changes before the product's bound on them is reached.
type settledLiquidity struct {
	transfer  payment.Transfer
	day       payment.Date
	result    payment.Result
	execution payment.Execution
	// isDated means that it expires with the duplicate window.
	isDated bool
}

func (l *sequentialLedger) applyAndRecordLiquidity(call *ledgerCall) payment.Result {
	result := payment.Result{Reason: payment.ReasonCancelled}
	if !l.instruction.IsCancellation {
		result = l.applyLiquidity(call)
	}
	if result.Reason == payment.ReasonNone || call.committee.Version >= protocol.Version4 && l.getPayer(call.getMember()).isPayingSession(call) {
		execution := payment.Execution{Sequence: call.sequence, Index: uint32(call.index), Time: call.time.ToTime().UnixNano()}
		isDated := l.instruction.Date != 0 && !l.isUndatedCancellation(call)
		l.liquidityByAgent[l.agent] = append(l.liquidityByAgent[l.agent], settledLiquidity{l.instruction.CopyTransfer(), l.today, result, execution, isDated})
		l.liquidityCutoff = l.cutoff
	}
	return result
}

// findLiquidityDuplicate compares the identifiers with those of all other agents. From version 4 it also refuses every
// other transfer of a member that is not the agent.
func (l *sequentialLedger) findLiquidityDuplicate(call *ledgerCall, isAgent bool) (refusal payment.Result, isDuplicate bool) {
	transfer := l.instruction.CopyTransfer()
	hasVersion4 := call.committee.Version >= protocol.Version4
	for agent, transfers := range l.liquidityByAgent {
		if agent == call.getMember() || !isAgent && !hasVersion4 {
			continue
		}
		for index, earlier := range transfers {
			// Only a signer without a gateway reuses an ID that is still held. The ledger keeps its latest transfer.
			isReplaced := earlier.transfer.UETR == "" && slices.ContainsFunc(transfers[index+1:], func(later settledLiquidity) bool {
				return later.transfer.ID == earlier.transfer.ID
			})
			switch {
			case isReplaced:
			case earlier.isDated && earlier.day < l.cutoff:
			case earlier.transfer == transfer:
				if hasVersion4 {
					earlier.result.Today = earlier.day
				}
				return payment.NewRepeatResult(payment.FirstOutcome{Execution: earlier.execution, Result: earlier.result}), true
			case earlier.transfer.ID == transfer.ID || transfer.UETR != "" && earlier.transfer.UETR == transfer.UETR:
				isDuplicate = true
			}
		}
	}
	if hasVersion4 && !isAgent {
		return payment.Result{Reason: payment.ReasonNotAuthorized, IsUnfenced: true}, true
	}
	mayHoldTransfer := func(partition payment.Date) bool {
		return transfer.Date <= partition && (transfer.Date == 0) == (partition == 0)
	}
	for agent, partitions := range l.rejectionPartitions {
		if !isDuplicate && agent != call.getMember() && slices.ContainsFunc(partitions, mayHoldTransfer) {
			return payment.Result{Reason: payment.ReasonExpiredDate}, true
		}
	}
	return payment.Result{Reason: payment.ReasonDuplicateID}, isDuplicate
}

// findLiquidity returns what a member that is not the agent would get for a resend, or the zero result if no other
// agent holds an identifier of the transfer.
func (l *sequentialLedger) findLiquidity(call *ledgerCall) payment.Result {
	result, _ := l.findLiquidityDuplicate(call, false)
	if result.Reason == payment.ReasonNotAuthorized {
		return payment.Result{}
	}
	return result
}

// findRejectionPartitions sets rejectionPartitions before the first call of version 4.
func (l *sequentialLedger) findRejectionPartitions(version protocol.Version) {
	if version < protocol.Version4 || l.rejectionPartitions != nil {
		return
	}
	l.rejectionPartitions = map[int][]payment.Date{}
	for member, payer := range l.payers {
		if member != l.agent && len(l.liquidityByAgent[member]) == 0 {
			continue
		}
		lastDay := l.findLastAgentDay(member)
		for partition, count := range payer.recordCounts {
			for _, settled := range l.liquidityByAgent[member] {
				if settled.transfer.Date == 0 && partition == 0 || settled.transfer.Date != 0 && settled.day == partition {
					count--
				}
			}
			if count != 0 && partition <= lastDay {
				l.rejectionPartitions[member] = append(l.rejectionPartitions[member], partition)
			}
		}
	}
}

// findLastAgentDay returns the day of the first unexpired transfer after the last one of a former agent, or else today.
func (l *sequentialLedger) findLastAgentDay(member int) payment.Date {
	if member == l.agent {
		return l.today
	}
	own := l.liquidityByAgent[member]
	last, nextDay, firstHeldDay := own[len(own)-1].execution, l.today, l.today
	for _, transfers := range l.liquidityByAgent {
		for _, other := range transfers {
			if other.execution.Sequence > last.Sequence || other.execution.Sequence == last.Sequence && other.execution.Index > last.Index {
				nextDay = min(nextDay, other.day)
			}
			if other.transfer.Date == 0 || other.day >= l.liquidityCutoff {
				firstHeldDay = min(firstHeldDay, other.day)
			}
		}
	}
	return max(nextDay, firstHeldDay)
}
