package search

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/byzantine"
)

const (
	maxPhaseCount = 5
	maxRuleCount  = 10
	maxLinkCount  = 3
	// maxPaymentCount bounds the cost of one phase.
	maxPaymentCount = 1000
)

// Space limits the schedules that a search tries.
type Space struct {
	Size int
	// MaxByzantineCount is at most f.
	MaxByzantineCount int
	Faults            Faults
}

// generator draws and mutates schedules. It knows the names of kinds, fields and behaviors, and nothing
// of how the protocol uses them.
type generator struct {
	Space
	random *rand.Rand
}

func chooseOne[T any](g *generator, options ...T) T { return options[g.random.IntN(len(options))] }

// drawSchedule uses only some of the fault families (swarm testing), since each can mask the effect of another.
func (g *generator) drawSchedule() Schedule {
	schedule := Schedule{Size: g.Size}
	for _, redraw := range g.listClusterMutations(&schedule) {
		redraw()
	}
	var faults Faults
	for range 1 + g.random.IntN(4) {
		faults |= chooseOne(g, g.Faults.listFamilies()...)
	}
	faults |= chooseOne(g, 0, FaultRules, FaultOutages, FaultLinks)
	for range 2 + g.random.IntN(2) {
		schedule.Phases = append(schedule.Phases, g.drawPhase())
	}
	if !faults.hasAny(FaultOutages) {
		schedule.Phases = schedule.Phases[1:]
	}
	for range 1 + g.random.IntN(6) {
		schedule.Rules = append(schedule.Rules, g.drawRule(len(schedule.Phases), g.drawAction()))
	}
	for range 1 + g.random.IntN(2) {
		schedule.Rules = append(schedule.Rules, g.drawRule(len(schedule.Phases), byzantine.ActionFlood))
		schedule.Links = append(schedule.Links, g.drawLink(&schedule))
	}
	if schedule.removeFaults(^faults); !faults.hasAny(byzantineFaults) {
		schedule.ByzantineCount = 0
	}
	g.restrictToSpace(&schedule)
	return schedule
}

func (g *generator) restrictToSpace(s *Schedule) {
	s.removeFaults(^g.Faults)
	for len(s.Rules) > maxRuleCount {
		s.Rules = removeOne(g, s.Rules)
	}
	for len(s.Links) > maxLinkCount {
		s.Links = removeOne(g, s.Links)
	}
	s.Phases[len(s.Phases)-1].Outage = OutageNone
}

func (g *generator) listClusterMutations(s *Schedule) []func() {
	return []func(){
		func() { s.Seed = g.random.Uint64N(1 << 20) },
		func() { s.FirstByzantine = chooseOne(g, 1, 2, g.random.IntN(g.Size)) },
		func() {
			s.ByzantineCount = chooseOne(g, g.MaxByzantineCount, g.MaxByzantineCount, g.MaxByzantineCount, max(0, g.MaxByzantineCount-1), g.random.IntN(g.MaxByzantineCount+1))
		},
		func() { s.RejoinerOffset = g.random.IntN(g.Size) },
		func() { s.RejoinerCount = chooseOne(g, 1, 1, s.getMaxFaulty()) },
		func() { s.CheckpointBlocks = chooseOne[uint64](g, 8, 32, 4096) },
		func() { s.HasIncrementalSnapshots = chooseOne(g, false, true) },
		func() { s.LinkDelayMs = chooseOne(g, 0, 10, 10) },
		func() { s.UsesRelays = chooseOne(g, false, true) },
		func() { s.StateChunkCount = chooseOne(g, 8, 256) },
		func() { s.StateChunkSize = chooseOne(g, 0, 1024) },
		func() { s.PaymentSize = chooseOne(g, 0, 0, 1000, 8000) },
	}
}

func (g *generator) drawPhase() (phase Phase) {
	for _, redraw := range g.listPhaseMutations(&phase) {
		redraw()
	}
	return phase
}

func (g *generator) listPhaseMutations(p *Phase) []func() {
	return []func(){
		func() { p.DurationMs = g.drawLogarithmic(200, 8000) },
		func() { p.RequestCount = chooseOne(g, 0, 1, 5, 5, 25, 100) },
		func() { p.ByzantineRequestCount = chooseOne(g, 0, 0, 0, 5, 25, 100) },
		func() { p.PaymentCount = chooseOne(g, 0, 0, 10, minLatencySampleCount, 200) },
		func() { p.Outage = chooseOne(g, outages...) },
		func() { p.Event = chooseOne(g, EventNone, chooseOne(g, events...)) },
		func() { p.NoOpRate = chooseOne(g, 0, g.drawLogarithmic(50, 2000), g.drawLogarithmic(50, 2000)) },
		func() {
			p.OwnChangeIntervalMs = chooseOne(g, 0, g.drawLogarithmic(1, 50), g.drawLogarithmic(50, 2000))
			p.RotatesOwnKeys = p.OwnChangeIntervalMs > 0 && g.random.IntN(3) == 0
		},
	}
}

func (g *generator) drawPhaseRange(phaseCount int) (first, last int) {
	first = chooseOne(g, 0, g.random.IntN(phaseCount))
	return first, chooseOne(g, phaseCount-1, first+g.random.IntN(phaseCount-first))
}

func (g *generator) drawLink(s *Schedule) (link Link) {
	scopeMutations, conditionMutations := g.listLinkMutations(s, &link)
	for _, redraw := range scopeMutations {
		redraw()
	}
	for link.LinkConditions == (LinkConditions{}) || g.random.IntN(4) == 0 {
		chooseOne(g, conditionMutations...)()
	}
	return link
}

func (g *generator) listLinkMutations(s *Schedule, l *Link) (scopeMutations, conditionMutations []func()) {
	// The lowest capacity is a few times what an idle cluster uses.
	drawCapacity := func() int { return chooseOne(g, 0, 1, 1, 1) * g.drawLogarithmic(float64(1+g.Size/6), 200) }
	scopeMutations = []func(){
		func() { l.FirstPhase, l.LastPhase = g.drawPhaseRange(len(s.Phases)) },
		func() {
			if l.Replicas, l.Offset, l.Count = chooseOne(g, LinksOfOthers, chooseOne(g, linkGroups...), chooseOne(g, linkGroups...)), 0, 0; l.Replicas == LinksOfOthers {
				l.Offset, l.Count = g.random.IntN(g.Size), chooseOne(g, 1, 1, s.getMaxFaulty(), s.getMaxFaulty()+1)
			}
		},
	}
	return scopeMutations, []func(){
		func() { l.UplinkMegabits = drawCapacity() },
		func() { l.DownlinkMegabits = drawCapacity() },
		func() { l.LossPercent = chooseOne(g, 0, 1, 3, 10) },
		func() { l.ExtraDelayMs = chooseOne(g, 0, 3, 35, g.drawLogarithmic(2, 100)) },
	}
}

// drawLogarithmic returns a value from low to high whose logarithm is uniform.
func (g *generator) drawLogarithmic(low, high float64) int {
	return int(low * math.Pow(high/low, g.random.Float64()))
}

func (g *generator) drawAction() string {
	action := chooseOne(g, byzantine.ListActions()...)
	return chooseOne(g, action, action, action, byzantine.ActionWithhold, byzantine.ActionIgnore, chooseOne(g, byzantine.ListBehaviors()...))
}

func (g *generator) drawRule(phaseCount int, action string) byzantine.Rule {
	rule := byzantine.Rule{Action: action}
	for _, redraw := range g.listRuleMutations(&rule, phaseCount) {
		redraw()
	}
	return rule
}

func (g *generator) listRuleMutations(r *byzantine.Rule, phaseCount int) []func() {
	drawPhases := func() { r.FirstPhase, r.LastPhase = g.drawPhaseRange(phaseCount) }
	drawCondition := func() { r.When = chooseOne(g, byzantine.WhenAlways, chooseOne(g, byzantine.ListConditions()...)) }
	drawPeers := func() { r.Peers = chooseOne(g, byzantine.PeersAll, chooseOne(g, byzantine.ListPeerGroups()...)) }
	drawKinds := func() { r.Kinds = g.drawKinds() }
	drawDelay := func() { r.DelayMs = g.drawLogarithmic(10, 12_000) }
	switch r.Action {
	case byzantine.ActionWithhold, byzantine.ActionIgnore:
		return []func(){drawPhases, drawPeers, drawKinds, drawCondition}
	case byzantine.ActionDelay:
		return []func(){drawPhases, drawPeers, drawKinds, drawCondition, drawDelay}
	case byzantine.ActionFlood:
		// Downloads are few of the kinds, and cost the receiver far more bytes than the sender.
		drawKinds = func() { r.Kinds = chooseOne(g, g.drawKinds(), chooseOne(g, byzantine.ListDownloadKinds()...)) }
		return []func(){drawPhases, drawPeers, drawKinds, func() { r.DelayMs = g.drawLogarithmic(1, 200) }}
	case byzantine.ActionAdaptDelay:
		return []func(){drawPhases, drawPeers, func() { r.DelayMs = g.drawLogarithmic(100, 120_000) }, func() { r.Percent = chooseOne(g, 3, 8, 12, 25) }}
	case byzantine.ActionTruncate:
		return []func(){drawPhases, drawPeers}
	case byzantine.ActionReplay:
		return []func(){drawPhases, drawPeers, drawKinds, drawDelay, func() { r.Percent = g.random.IntN(100) }}
	case byzantine.ActionFalsify:
		drawField := func() { r.Field = chooseOne(g, byzantine.ListStatusFields()...) }
		return []func(){drawPhases, drawPeers, drawField, func() { r.Percent = chooseOne(g, -100, -50, -10, 10, 100, 10_000) }}
	}
	return []func(){drawPhases}
}

// drawKinds returns the name of one kind, one word of it, which selects related kinds, a class or phase, or "" for all.
func (g *generator) drawKinds() string {
	if g.random.IntN(4) == 0 {
		return chooseOne(g, append(byzantine.ListGroupSelectors(), "")...)
	}
	name := protocol.Kind(g.random.IntN(int(protocol.KindCount))).String()
	return chooseOne(g, name, chooseOne(g, strings.Split(name, "_")...))
}

// mutateSchedule returns a copy of parent with a few changes, which may copy rules from secondParent.
func (g *generator) mutateSchedule(parent, secondParent *Schedule) Schedule {
	child := parent.clone()
	for range chooseOne(g, 1, 1, 2, 3, 5) {
		g.applyMutation(&child, secondParent)
	}
	g.restrictToSpace(&child)
	return child
}

func (g *generator) applyMutation(s, secondParent *Schedule) {
	const maxDurationMs, maxRequestCount = 600_000, 400
	phaseCount := len(s.Phases)
	phase := &s.Phases[g.random.IntN(phaseCount)]
	switch choice := g.random.IntN(22); {
	case choice < 2:
		chooseOne(g, g.listClusterMutations(s)...)()
	case choice < 6:
		chooseOne(g, g.listPhaseMutations(phase)...)()
	case choice < 8:
		// Long phases are expensive, so they are reached only by lengthening those that were of use.
		factor := chooseOne(g, 1, 2)
		phase.DurationMs = min(phase.DurationMs*g.drawLogarithmic(110, 400)/100, maxDurationMs)
		phase.RequestCount, phase.ByzantineRequestCount = min(phase.RequestCount*factor, maxRequestCount), min(phase.ByzantineRequestCount*factor, maxRequestCount)
		phase.PaymentCount = min(phase.PaymentCount*factor, maxPaymentCount)
	case choice < 9 && phaseCount < maxPhaseCount:
		s.insertPhase(g.random.IntN(phaseCount), g.drawPhase())
	case choice < 10 && phaseCount > 1:
		s.removePhase(g.random.IntN(phaseCount - 1))
	case choice < 13 && len(s.Rules) > 0:
		chooseOne(g, g.listRuleMutations(&s.Rules[g.random.IntN(len(s.Rules))], phaseCount)...)()
	case choice < 14 && len(s.Rules) > 0:
		s.Rules = removeOne(g, s.Rules)
	case choice < 16 && len(secondParent.Rules) > 0:
		rule := chooseOne(g, secondParent.Rules...)
		rule.FirstPhase, rule.LastPhase = min(rule.FirstPhase, phaseCount-1), min(rule.LastPhase, phaseCount-1)
		s.Rules = append(s.Rules, rule)
	case choice < 19:
		s.Rules = append(s.Rules, g.drawRule(phaseCount, g.drawAction()))
	case choice < 21 && len(s.Links) > 0:
		chooseOne(g, slices.Concat(g.listLinkMutations(s, &s.Links[g.random.IntN(len(s.Links))]))...)()
	default:
		s.Links = append(s.Links, g.drawLink(s))
	}
}

func removeOne[T any](g *generator, items []T) []T {
	index := g.random.IntN(len(items))
	return slices.Delete(items, index, index+1)
}
