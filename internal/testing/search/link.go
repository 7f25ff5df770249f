package search

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/simulation"
)

const (
	// minHealthyMegabits is the lowest capacity of a link that counts as healthy.
	minHealthyMegabits = 100
	maxLossPercent     = 25
)

// LinkGroup selects the correct replicas to which a Link applies.
type LinkGroup string

// Link groups.
const (
	LinksOfAll       LinkGroup = "all"
	LinksOfRejoiners LinkGroup = "rejoiners"
	// LinksOfOthers is Link.Count consecutive replicas that have no outage, from Link.Offset.
	LinksOfOthers LinkGroup = "others"
	// LinksOfLeader is the replica that leads at the start of Link.FirstPhase, unless that is Byzantine.
	LinksOfLeader LinkGroup = "leader"
)

var linkGroups = []LinkGroup{LinksOfAll, LinksOfRejoiners, LinksOfOthers, LinksOfLeader}

// LinkConditions describes the link between one replica and its peers. A capacity of 0 is unlimited.
type LinkConditions struct {
	UplinkMegabits   int `json:"uplink_mbit,omitempty"`
	DownlinkMegabits int `json:"downlink_mbit,omitempty"`
	LossPercent      int `json:"loss_percent,omitempty"`
	// ExtraDelayMs is added in each direction.
	ExtraDelayMs int `json:"extra_delay_ms,omitempty"`
}

// isImpaired reports whether the link loses packets or lacks capacity. A long route is no impairment.
func (c LinkConditions) isImpaired() bool {
	return c.LossPercent > 0 || min(cmp.Or(c.UplinkMegabits, minHealthyMegabits), cmp.Or(c.DownlinkMegabits, minHealthyMegabits)) < minHealthyMegabits
}

func (c LinkConditions) getRoute() simulation.Route {
	return simulation.Route{ExtraDelay: time.Duration(c.ExtraDelayMs) * time.Millisecond, PacketLossRate: float64(c.LossPercent) / 100}
}

// Link sets the conditions of some replicas from FirstPhase through LastPhase. Its nonzero values override those of earlier links.
type Link struct {
	FirstPhase int       `json:"first_phase"`
	LastPhase  int       `json:"last_phase"`
	Replicas   LinkGroup `json:"replicas"`
	Offset     int       `json:"offset,omitempty"`
	Count      int       `json:"count,omitempty"`
	LinkConditions
}

func (l *Link) isActiveIn(phase int) bool { return l.FirstPhase <= phase && phase <= l.LastPhase }

func (l *Link) validate() error {
	switch {
	case !slices.Contains(linkGroups, l.Replicas):
		return fmt.Errorf("replicas is %q, expected one of %q", l.Replicas, linkGroups)
	case min(l.FirstPhase, l.Offset, l.Count, l.UplinkMegabits, l.DownlinkMegabits, l.LossPercent, l.ExtraDelayMs) < 0 || l.LossPercent > maxLossPercent:
		return fmt.Errorf("the values are %+v, expected none to be negative and loss_percent to be at most %d", *l, maxLossPercent)
	}
	return nil
}

func (r *runner) listLinkReplicas(link *Link) (replicas []protocol.MemberID) {
	correctReplicas := slices.Concat(r.rejoiners, r.others)
	switch link.Replicas {
	case LinksOfAll:
		return correctReplicas
	case LinksOfRejoiners:
		return r.rejoiners
	case LinksOfLeader:
		leader := r.GetLeader()
		return slices.DeleteFunc(correctReplicas, func(replica protocol.MemberID) bool { return replica != leader })
	default:
		for index := range min(link.Count, len(r.others)) {
			replicas = append(replicas, r.others[(link.Offset+index)%len(r.others)])
		}
		return replicas
	}
}

// applyLinks sets the conditions of the phase at phaseIndex.
func (r *runner) applyLinks(phaseIndex int) {
	next := make([]LinkConditions, r.schedule.Size)
	for index := range r.schedule.Links {
		link := &r.schedule.Links[index]
		if !link.isActiveIn(phaseIndex) {
			continue
		}
		if link.FirstPhase == phaseIndex {
			r.linkReplicas[index] = r.listLinkReplicas(link)
		}
		for _, replica := range r.linkReplicas[index] {
			earlier := next[replica]
			next[replica] = LinkConditions{
				UplinkMegabits: cmp.Or(link.UplinkMegabits, earlier.UplinkMegabits), DownlinkMegabits: cmp.Or(link.DownlinkMegabits, earlier.DownlinkMegabits),
				LossPercent: cmp.Or(link.LossPercent, earlier.LossPercent), ExtraDelayMs: cmp.Or(link.ExtraDelayMs, earlier.ExtraDelayMs),
			}
		}
	}
	for index, conditions := range next {
		if replica := protocol.MemberID(index); conditions != r.links[replica] {
			r.SetResources(simulation.Resources{UplinkRate: conditions.UplinkMegabits * simulation.Megabit, DownlinkRate: conditions.DownlinkMegabits * simulation.Megabit}, replica)
			r.SetRoute(conditions.getRoute(), replica)
		}
	}
	r.links = next
}
