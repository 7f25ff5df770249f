package checker

import "mirova.example/viewsync/payment"

// settledLiquidity is a funding or defunding that settled. The reference ledger never evicts one, so it
// describes the histories in which the agent changes before the product's bound on them is reached.
type settledLiquidity struct {
	transfer  payment.Transfer
	day       payment.Date
	owner     int
	execution payment.Execution
}

func (l *sequentialLedger) applyAndRecordLiquidity(call *ledgerCall) payment.Result {
	result := l.applyLiquidity(call)
	if result.Reason == payment.ReasonNone {
		execution := payment.Execution{Sequence: call.sequence, Index: uint32(call.index), Time: call.time.ToTime().UnixNano()}
		l.liquidityByAgent[l.agent] = append(l.liquidityByAgent[l.agent], settledLiquidity{l.instruction.CopyTransfer(), l.today, result.CreditorMember, execution})
	}
	return result
}

// findLiquidityDuplicate compares the identifiers with those of all other agents.
func (l *sequentialLedger) findLiquidityDuplicate(call *ledgerCall) (refusal payment.Result, isDuplicate bool) {
	transfer := l.instruction.CopyTransfer()
	for agent, transfers := range l.liquidityByAgent {
		if agent == l.agent || call.getMember() != l.agent {
			continue
		}
		for _, earlier := range transfers {
			switch {
			case earlier.transfer.Date != 0 && earlier.day < l.cutoff:
			case earlier.transfer == transfer:
				return payment.Result{Reason: payment.ReasonDuplicateID, CreditorMember: earlier.owner, Repeated: earlier.execution}, true
			case earlier.transfer.ID == transfer.ID || transfer.UETR != "" && earlier.transfer.UETR == transfer.UETR:
				isDuplicate = true
			}
		}
	}
	return payment.Result{Reason: payment.ReasonDuplicateID}, isDuplicate
}
