package ledger

import "mirova.example/viewsync/payment"

// lookUpLiquidity returns the response to payment.AppendLiquidityLookup for member. The identifiers of fundings are not those
// of any other member than the agent, so no other learns of them.
func (s *state) lookUpLiquidity(member int, subject payment.Subject) (listing payment.LiquidityListing) {
	if !s.directory.members[member].IsAgent {
		return listing
	}
	listing.IsAgent = true
	domain := idHashDomain
	if subject.Kind == payment.SubjectUETR {
		domain = uetrHashDomain
	}
	key := computeShortHash(domain, []byte(subject.Text))
	// No bound of evicted dates covers this date, so only the filters decide whether the identifier may be evicted.
	candidate := &liquidityRecord{Keys: [...]shortHash{key, key}, Agent: uint16(member), Date: payment.CurrentDay}
	if held := s.liquidity.findRecord(candidate, s.calendar.Cutoff); held != nil {
		listing.Positions = []payment.LiquidityPosition{{Sequence: held.Execution.Sequence, Index: held.Execution.Index}}
	} else {
		listing.HasEvicted = s.liquidity.mayBeEvicted(candidate, s.calendar.Cutoff, payment.LiquiditySearch{})
	}
	return listing
}

// queryUndatedAgents returns the response to payment.AppendQueryUndatedAgents for caller.
func (s *state) queryUndatedAgents(caller int, lastSequence uint64) []byte {
	if !s.directory.members[caller].IsAgent {
		return payment.AppendResult(nil, payment.Result{Reason: payment.ReasonNotAuthorized})
	}
	hasUndated := make([]bool, len(s.directory.members))
	for member, filter := range s.liquidity.undatedFilters {
		hasUndated[member] = filter.keyCount > 0
	}
	for index := range s.liquidity.records {
		if record := &s.liquidity.records[index]; record.Partition == 0 {
			hasUndated[record.Agent] = true
		}
	}
	var agents []payment.UndatedAgent
	for member := range hasUndated {
		if hasUndated[member] && member != caller {
			agents = append(agents, payment.UndatedAgent{Member: uint16(member), LastSequence: min(s.getLastUndatedSequence(member), lastSequence)})
		}
	}
	return payment.EncodeUndatedAgents(agents)
}
