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
)

// Space limits the schedules that a search tries.
type Space struct {
	Size int
	// MaxByzantineCount is at most f.
	MaxByzantineCount int
	// HasOutages permits outages and events. Without it the liars are the only fault.
	HasOutages bool
}

// generator draws and mutates schedules. It knows the names of kinds, fields and behaviors, and nothing
// of how the protocol uses them.
type generator struct {
	Space
	random *rand.Rand
}

func chooseOne[T any](g *generator, options ...T) T { return options[g.random.IntN(len(options))] }

func (g *generator) drawSchedule() Schedule {
	schedule := Schedule{Size: g.Size}
	for _, redraw := range g.listClusterMutations(&schedule) {
		redraw()
	}
	for range 2 + g.random.IntN(2) {
		schedule.Phases = append(schedule.Phases, g.drawPhase())
	}
	for range 1 + g.random.IntN(6) {
		schedule.Rules = append(schedule.Rules, g.drawRule(len(schedule.Phases)))
	}
	schedule.Phases[len(schedule.Phases)-1].Outage = OutageNone
	return schedule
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
		func() { s.LinkDelayMs = chooseOne(g, 0, 10) },
		func() { s.UsesRelays = chooseOne(g, false, true) },
		func() { s.StateChunkCount = chooseOne(g, 8, 256) },
	}
}

func (g *generator) drawPhase() (phase Phase) {
	for _, redraw := range g.listPhaseMutations(&phase) {
		redraw()
	}
	return phase
}

func (g *generator) listPhaseMutations(p *Phase) []func() {
	mutations := []func(){
		func() { p.DurationMs = g.drawLogarithmic(200, 16_000) },
		func() { p.RequestCount = chooseOne(g, 0, 1, 5, 25, 100) },
		func() { p.ByzantineRequestCount = chooseOne(g, 0, 0, 5, 25, 100) },
	}
	if g.HasOutages {
		mutations = append(mutations, func() { p.Outage = chooseOne(g, outages...) }, func() { p.Event = chooseOne(g, EventNone, chooseOne(g, events...)) })
	}
	return mutations
}

// drawLogarithmic returns a value from low to high whose logarithm is uniform.
func (g *generator) drawLogarithmic(low, high float64) int {
	return int(low * math.Pow(high/low, g.random.Float64()))
}

func (g *generator) drawRule(phaseCount int) byzantine.Rule {
	rule := byzantine.Rule{Action: chooseOne(g, byzantine.ListActions()...)}
	rule.Action = chooseOne(g, rule.Action, rule.Action, rule.Action, rule.Action, byzantine.ActionWithhold, chooseOne(g, byzantine.ListBehaviors()...))
	for _, redraw := range g.listRuleMutations(&rule, phaseCount) {
		redraw()
	}
	return rule
}

func (g *generator) listRuleMutations(r *byzantine.Rule, phaseCount int) []func() {
	drawPhases := func() {
		r.FirstPhase = chooseOne(g, 0, g.random.IntN(phaseCount))
		r.LastPhase = chooseOne(g, phaseCount-1, r.FirstPhase+g.random.IntN(phaseCount-r.FirstPhase))
	}
	drawPeers := func() { r.Peers = chooseOne(g, byzantine.PeersAll, chooseOne(g, byzantine.ListPeerGroups()...)) }
	drawKinds := func() { r.Kinds = g.drawKinds() }
	drawDelay := func() { r.DelayMs = g.drawLogarithmic(10, 12_000) }
	switch r.Action {
	case byzantine.ActionWithhold, byzantine.ActionIgnore:
		return []func(){drawPhases, drawPeers, drawKinds}
	case byzantine.ActionDelay:
		return []func(){drawPhases, drawPeers, drawKinds, drawDelay}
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

// drawKinds returns the name of one kind, one word of it, which selects related kinds, or "" for all.
func (g *generator) drawKinds() string {
	if g.random.IntN(16) == 0 {
		return ""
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
	for len(child.Rules) > maxRuleCount {
		g.removeRule(&child)
	}
	child.Phases[len(child.Phases)-1].Outage = OutageNone
	return child
}

func (g *generator) applyMutation(s, secondParent *Schedule) {
	const maxDurationMs, maxRequestCount = 600_000, 400
	phaseCount := len(s.Phases)
	phase := &s.Phases[g.random.IntN(phaseCount)]
	switch choice := g.random.IntN(16); {
	case choice < 1:
		chooseOne(g, g.listClusterMutations(s)...)()
	case choice < 3:
		chooseOne(g, g.listPhaseMutations(phase)...)()
	case choice < 5:
		// Long phases are expensive, so they are reached only by lengthening those that were of use.
		factor := chooseOne(g, 1, 2)
		phase.DurationMs = min(phase.DurationMs*g.drawLogarithmic(110, 400)/100, maxDurationMs)
		phase.RequestCount, phase.ByzantineRequestCount = min(phase.RequestCount*factor, maxRequestCount), min(phase.ByzantineRequestCount*factor, maxRequestCount)
	case choice < 6 && phaseCount < maxPhaseCount:
		s.insertPhase(g.random.IntN(phaseCount), g.drawPhase())
	case choice < 7 && phaseCount > 1:
		s.removePhase(g.random.IntN(phaseCount - 1))
	case choice < 10 && len(s.Rules) > 0:
		chooseOne(g, g.listRuleMutations(&s.Rules[g.random.IntN(len(s.Rules))], phaseCount)...)()
	case choice < 11 && len(s.Rules) > 0:
		g.removeRule(s)
	case choice < 13 && len(secondParent.Rules) > 0:
		rule := chooseOne(g, secondParent.Rules...)
		rule.FirstPhase, rule.LastPhase = min(rule.FirstPhase, phaseCount-1), min(rule.LastPhase, phaseCount-1)
		s.Rules = append(s.Rules, rule)
	default:
		s.Rules = append(s.Rules, g.drawRule(phaseCount))
	}
}

func (g *generator) removeRule(s *Schedule) {
	index := g.random.IntN(len(s.Rules))
	s.Rules = slices.Delete(s.Rules, index, index+1)
}
