package search

import (
	"reflect"
	"slices"
)

// Minimize removes the rules, phases, events and requests without which the finding keeps nine tenths of
// its value and stays above its bound if it was, or still violates a check if it did.
func Minimize(finding Finding, bounds Bounds) Finding {
	threshold := finding.Objective.GetValue(&finding.Measurement) * 9 / 10
	isAboveBound := bounds.getExcess(finding.Objective, finding.Outcome) > 0
	tryChange := func(change func(*Schedule)) {
		schedule := finding.Schedule.clone()
		if change(&schedule); reflect.DeepEqual(schedule, finding.Schedule) {
			return
		}
		outcome := runSchedule(schedule)
		isAsSlow := finding.Objective.GetValue(&outcome.Measurement) >= threshold && (!isAboveBound || bounds.getExcess(finding.Objective, outcome) > 0)
		if outcome.Err != nil || finding.Err == nil && isAsSlow {
			finding.Outcome = outcome
		}
	}
	for index := len(finding.Schedule.Rules) - 1; index >= 0; index-- {
		tryChange(func(s *Schedule) { s.Rules = slices.Delete(s.Rules, index, index+1) })
	}
	for index := len(finding.Schedule.Phases) - 2; index >= 0; index-- {
		tryChange(func(s *Schedule) { s.removePhase(index) })
	}
	for index := range finding.Schedule.Phases {
		tryChange(func(s *Schedule) { s.Phases[index].Event = EventNone })
		tryChange(func(s *Schedule) { s.Phases[index].ByzantineRequestCount = 0 })
	}
	return finding
}
