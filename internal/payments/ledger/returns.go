package ledger

import (
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// admitReturn refuses a return whose original executed before the cutoff, because the partitions that hold
// its earlier returns may have been dropped. It replaces a named former member with the owner of its accounts.
func (s *state) admitReturn(block *application.Context, transfer *payment.Instruction) payment.Reason {
	if block.Version < versionReturnRules {
		return payment.ReasonNone
	}
	if day := s.findDay(transfer.GetOriginalSequence(), block.Sequence).Partition; day != 0 && day < s.calendar.Cutoff {
		return payment.ReasonExpiredDate
	}
	if transfer.HasCreditorMember {
		transfer.CreditorMember = s.getSuccessor(transfer.CreditorMember)
	}
	return payment.ReasonNone
}

// getSuccessor returns the owner of the accounts of member, or member if that does not exist.
func (s *state) getSuccessor(member int) int {
	if member < len(s.directory.members) {
		return int(s.directory.members[member].Owner)
	}
	return member
}

// listPredecessors returns, for each member that has any, the former members whose accounts it owns, in ascending order.
func (d *directorySource) listPredecessors() map[int][]int {
	predecessors := map[int][]int{}
	for member, current := range d.members {
		if owner := int(current.Owner); owner != member {
			predecessors[owner] = append(predecessors[owner], member)
		}
	}
	return predecessors
}

func (s *state) readPredecessor(caller *application.Context, first int) payment.Result {
	if caller.Version < versionReturnRules {
		return payment.Result{Reason: payment.ReasonMalformed}
	}
	predecessors := s.directory.predecessors[caller.Member]
	if index, _ := slices.BinarySearch(predecessors, first); index < len(predecessors) {
		result := payment.Result{CreditorMember: predecessors[index]}
		if s.isParticipant(result.CreditorMember) {
			// No epoch tells where its history ends.
			result.LastSequence = max(s.getParticipant(result.CreditorMember).lastLinkedSequence, 1)
		}
		return result
	}
	return payment.Result{Reason: payment.ReasonUnknownAccount}
}
