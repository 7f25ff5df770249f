package ledger

import "mirova.example/viewsync/payment"

// boundUnheldRejections runs when version 4 activates. Earlier versions held no rejected transfer, but counted it in a
// partition of its agent. Any partition of an agent's term that has other transfers than the held ones may contain one.
func (s *state) boundUnheldRejections() {
	type partitionKey struct {
		agent int
		date  payment.Date
	}
	x, heldCounts := &s.liquidity, map[partitionKey]uint64{}
	for index := range x.records {
		heldCounts[partitionKey{int(x.records[index].Agent), x.records[index].Partition}]++
	}
	for agent, lastDay := range s.listLastAgentDays() {
		for _, current := range s.payers[agent].partitions {
			if lastDay != 0 && current.date <= lastDay && current.recordCount != heldCounts[partitionKey{agent, current.date}] {
				x.unheldRejections = addUnheldDate(x.unheldRejections, agent, current.date)
			}
		}
	}
}

// listLastAgentDays returns for each member a business day by which its last known term as the agent ended, or 0.
// A term is known if it is the current one, or if it settled a transfer. It ended before the next agent's first record.
func (s *state) listLastAgentDays() []payment.Date {
	x := &s.liquidity
	// nextOffsets maps an agent to the offset in x.records that follows its last record.
	nextOffsets := map[int]int{}
	for agent, evicted := range x.evicted {
		if evicted != (evictedLiquidity{}) {
			nextOffsets[agent] = 0
		}
	}
	for offset := range x.records {
		nextOffsets[int(x.records[offset].Agent)] = offset + 1
	}
	lastDays := make([]payment.Date, len(s.payers))
	for member := range lastDays {
		switch offset, hasSettled := nextOffsets[member]; {
		case s.directory.members[member].IsAgent || hasSettled && offset == len(x.records):
			lastDays[member] = s.calendar.Today
		case hasSettled:
			sequence := x.records[offset].Execution.Sequence
			lastDays[member] = s.findDay(sequence, sequence).Partition
		}
	}
	return lastDays
}
