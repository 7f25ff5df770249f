package search

import (
	"reflect"
	"slices"
)

// Minimize removes the fault families, rules, links, phases, events and requests without which the finding keeps nine
// tenths of its value and stays above its bound if it was, or still violates a check if it did.
func Minimize(finding Finding, bounds Bounds) Finding {
	ratio := bounds.getRatio(finding.Objective, finding.Outcome)
	tryChange := func(change func(*Schedule)) {
		schedule := finding.Schedule.clone()
		if change(&schedule); reflect.DeepEqual(schedule, finding.Schedule) {
			return
		}
		outcome := runSchedule(schedule)
		newRatio := bounds.getRatio(finding.Objective, outcome)
		if outcome.Err != nil || finding.Err == nil && newRatio >= ratio*0.9 && (ratio <= 1 || newRatio > 1) {
			finding.Outcome = outcome
		}
	}
	for _, family := range finding.Schedule.GetFaults().listFamilies() {
		tryChange(func(s *Schedule) { s.removeFaults(family) })
	}
	for index := len(finding.Schedule.Rules) - 1; index >= 0; index-- {
		tryChange(func(s *Schedule) { s.Rules = slices.Delete(s.Rules, index, index+1) })
	}
	for index := len(finding.Schedule.Links) - 1; index >= 0; index-- {
		tryChange(func(s *Schedule) { s.Links = slices.Delete(s.Links, index, index+1) })
	}
	for index := len(finding.Schedule.Phases) - 2; index >= 0; index-- {
		tryChange(func(s *Schedule) { s.removePhase(index) })
	}
	for index := range finding.Schedule.Phases {
		tryChange(func(s *Schedule) { s.Phases[index].Event = EventNone })
		tryChange(func(s *Schedule) { s.Phases[index].ByzantineRequestCount = 0 })
		tryChange(func(s *Schedule) { s.Phases[index].removeFaults(FaultNoOps | FaultOwnChanges) })
	}
	return finding
}
