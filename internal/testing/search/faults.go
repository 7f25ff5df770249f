package search

import (
	"fmt"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/testing/byzantine"
)

// Faults is a set of fault families.
type Faults uint8

// Fault families.
const (
	// FaultOutages is every Outage and Event.
	FaultOutages Faults = 1 << iota
	FaultLinks
	// FaultRules is every rule but those of FaultFloods.
	FaultRules
	// FaultFloods is every rule that only adds messages which order nothing.
	FaultFloods
	FaultNoOps
	// FaultOwnChanges is the announcements and key rotations of Byzantine members.
	FaultOwnChanges

	byzantineFaults = FaultRules | FaultFloods | FaultNoOps | FaultOwnChanges
	// AllFaults has every family.
	AllFaults = FaultOutages | FaultLinks | byzantineFaults
)

var faultNames = []string{"outages", "links", "rules", "floods", "no-ops", "own-changes"}

// ParseFaults returns the set of the named families.
func ParseFaults(names []string) (faults Faults, err error) {
	for _, name := range names {
		index := slices.Index(faultNames, name)
		if index < 0 {
			return 0, fmt.Errorf("fault family is %q, expected one of %q", name, faultNames)
		}
		faults |= 1 << index
	}
	return faults, nil
}

// ListNames returns the name of each family in the set.
func (f Faults) ListNames() (names []string) {
	for index, name := range faultNames {
		if f.hasAny(1 << index) {
			names = append(names, name)
		}
	}
	return names
}

func (f Faults) String() string {
	if f == 0 {
		return "no fault"
	}
	return strings.Join(f.ListNames(), ", ")
}

func (f Faults) hasAny(other Faults) bool { return f&other != 0 }

func (f Faults) listFamilies() (families []Faults) {
	for index := range faultNames {
		if f.hasAny(1 << index) {
			families = append(families, 1<<index)
		}
	}
	return families
}

func getRuleFamily(rule byzantine.Rule) Faults {
	if rule.Action == byzantine.ActionFlood || byzantine.IsDownloadBehavior(rule.Action) {
		return FaultFloods
	}
	return FaultRules
}

// getPhaseFaults returns the families that act in the phase at index.
func (s *Schedule) getPhaseFaults(index int) (faults Faults) {
	phase := &s.Phases[index]
	if phase.Outage != OutageNone || phase.Event != EventNone {
		faults |= FaultOutages
	}
	if phase.NoOpRate > 0 {
		faults |= FaultNoOps
	}
	if phase.OwnChangeIntervalMs > 0 {
		faults |= FaultOwnChanges
	}
	if slices.ContainsFunc(s.Links, func(link Link) bool { return link.isActiveIn(index) }) {
		faults |= FaultLinks
	}
	for _, rule := range s.Rules {
		if rule.FirstPhase <= index && index <= rule.LastPhase {
			faults |= getRuleFamily(rule)
		}
	}
	if s.ByzantineCount == 0 {
		faults &^= byzantineFaults
	}
	return faults
}

// GetFaults returns the families that act in any phase.
func (s *Schedule) GetFaults() (faults Faults) {
	for index := range s.Phases {
		faults |= s.getPhaseFaults(index)
	}
	return faults
}

func (s *Schedule) removeFaults(faults Faults) {
	s.Rules = slices.DeleteFunc(s.Rules, func(rule byzantine.Rule) bool { return faults.hasAny(getRuleFamily(rule)) })
	if faults.hasAny(FaultLinks) {
		s.Links = nil
	}
	for index := range s.Phases {
		s.Phases[index].removeFaults(faults)
	}
}

func (p *Phase) removeFaults(faults Faults) {
	if faults.hasAny(FaultOutages) {
		p.Outage, p.Event = OutageNone, EventNone
	}
	if faults.hasAny(FaultNoOps) {
		p.NoOpRate = 0
	}
	if faults.hasAny(FaultOwnChanges) {
		p.OwnChangeIntervalMs, p.RotatesOwnKeys = 0, false
	}
}
