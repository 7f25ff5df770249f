package checker

import (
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
}

func (l *sequentialLedger) applyAndRecordLiquidity(call *ledgerCall) payment.Result {
	result := l.applyLiquidity(call)
	if result.Reason == payment.ReasonNone || call.committee.Version >= protocol.Version4 && l.getPayer(call.getMember()).isPayingSession(call) {
		execution := payment.Execution{Sequence: call.sequence, Index: uint32(call.index), Time: call.time.ToTime().UnixNano()}
		l.liquidityByAgent[l.agent] = append(l.liquidityByAgent[l.agent], settledLiquidity{l.instruction.CopyTransfer(), l.today, result, execution})
	}
	return result
}

// findLiquidityDuplicate compares the identifiers with those of all other agents. From version 4 it also refuses every
// other transfer of a member that is not the agent.
func (l *sequentialLedger) findLiquidityDuplicate(call *ledgerCall) (refusal payment.Result, isDuplicate bool) {
	transfer, isAgent, hasVersion4 := l.instruction.CopyTransfer(), call.getMember() == l.agent, call.committee.Version >= protocol.Version4
	for agent, transfers := range l.liquidityByAgent {
		if agent == call.getMember() || !isAgent && !hasVersion4 {
			continue
		}
		for _, earlier := range transfers {
			switch {
			case earlier.transfer.Date != 0 && earlier.day < l.cutoff:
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
	return payment.Result{Reason: payment.ReasonDuplicateID}, isDuplicate
}
