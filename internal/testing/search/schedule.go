// Package search looks for the schedules of outages, link conditions and Byzantine behavior under which a simulated
// cluster comes closest to its time bounds, or exceeds them. docs/internals/simulator.md describes it.
package search

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/byzantine"
	"mirova.example/viewsync/internal/testing/simulation"
)

// Outage is the situation of the rejoiners during a phase.
type Outage string

// Outages.
const (
	OutageNone Outage = ""
	// OutageIsolated cuts every link of each rejoiner.
	OutageIsolated Outage = "isolated"
	// OutageOnlyByzantine leaves the rejoiners only their links to the Byzantine replicas.
	OutageOnlyByzantine Outage = "only-liars"
	// OutageByzantineQuorum also leaves them as many correct replicas as complete a quorum with the Byzantine replicas.
	OutageByzantineQuorum Outage = "liar-quorum"
	OutagePaused          Outage = "paused"
	OutageStopped         Outage = "stopped"
)

var outages = []Outage{OutageNone, OutageIsolated, OutageOnlyByzantine, OutageByzantineQuorum, OutagePaused, OutageStopped}

// Event happens at the start of a phase.
type Event string

// Events.
const (
	EventNone Event = ""
	// EventRestart restarts the rejoiners.
	EventRestart Event = "restart"
	// EventLoseDisk gives the first rejoiners an empty disk, as many as keep the faulty replicas at f.
	EventLoseDisk Event = "lose-disk"
	// EventPrune makes the other correct replicas and the Byzantine replicas prune their logs.
	EventPrune Event = "prune"
	// EventRotateKeys requests an epoch in which every replica has a new key.
	EventRotateKeys Event = "rotate-keys"
)

var events = []Event{EventNone, EventRestart, EventLoseDisk, EventPrune, EventRotateKeys}

// Phase is a period with one outage and one load.
type Phase struct {
	DurationMs int    `json:"duration_ms"`
	Outage     Outage `json:"outage,omitempty"`
	Event      Event  `json:"event,omitempty"`
	// RequestCount requests, evenly spaced, go to a correct origin, and ByzantineRequestCount to a Byzantine replica.
	RequestCount          int `json:"request_count,omitempty"`
	ByzantineRequestCount int `json:"liar_request_count,omitempty"`
	// PaymentCount requests, evenly spaced, come from the members that have no outage. Each prefers its own replica.
	PaymentCount int `json:"payment_count,omitempty"`
	// NoOpRate is the number of requests per second, each of 1,000 empty instructions, that the Byzantine members submit together.
	NoOpRate int `json:"no_op_rate,omitempty"`
	// Once per OwnChangeIntervalMs, unless that is 0, the next Byzantine member announces an address or, with RotatesOwnKeys, rotates its keys.
	OwnChangeIntervalMs int  `json:"own_change_interval_ms,omitempty"`
	RotatesOwnKeys      bool `json:"rotate_own_keys,omitempty"`
}

// Schedule determines one run completely.
type Schedule struct {
	Seed uint64 `json:"seed"`
	Size int    `json:"size"`
	// ProtocolVersion is the latest if it is 0. Every digest depends on it, so a seed repeats its run only under the same version.
	ProtocolVersion protocol.Version `json:"protocol_version,omitempty"`
	// The Byzantine replicas are ByzantineCount consecutive replicas from FirstByzantine. Replica 1 is the first leader.
	FirstByzantine int `json:"first_liar"`
	ByzantineCount int `json:"liar_count"`
	// The rejoiners are RejoinerCount consecutive correct replicas, RejoinerOffset after the last Byzantine replica.
	RejoinerOffset          int    `json:"rejoiner_offset"`
	RejoinerCount           int    `json:"rejoiner_count"`
	CheckpointBlocks        uint64 `json:"checkpoint_blocks"`
	StateChunkCount         int    `json:"state_chunk_count"`
	StateChunkSize          int    `json:"state_chunk_size,omitempty"`
	HasIncrementalSnapshots bool   `json:"incremental_snapshots,omitempty"`
	// LinkDelayMs is added to the one-way delay of 0.2 to 1 ms.
	LinkDelayMs int `json:"link_delay_ms,omitempty"`
	// UsesRelays makes origins turn to relays however little they send.
	UsesRelays bool `json:"relays,omitempty"`
	// PaymentSize is the number of unused bytes in each request of Phase.PaymentCount.
	PaymentSize int `json:"payment_size,omitempty"`
	// Phases ends with one that has no outage. That one lasts until the cluster has recovered.
	Phases []Phase          `json:"phases"`
	Rules  []byzantine.Rule `json:"rules"`
	Links  []Link           `json:"links,omitempty"`
}

// ParseSchedule decodes and validates the JSON in a replay command.
func ParseSchedule(text string) (schedule Schedule, err error) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&schedule); err != nil {
		return schedule, err
	}
	return schedule, schedule.validate()
}

func (s *Schedule) validate() error {
	switch {
	case s.Size < protocol.MinReplicas || s.Size > protocol.MaxReplicas:
		return fmt.Errorf("size is %d, expected %d to %d", s.Size, protocol.MinReplicas, protocol.MaxReplicas)
	case min(s.FirstByzantine, s.ByzantineCount, s.RejoinerOffset, s.RejoinerCount, s.StateChunkCount, s.LinkDelayMs) < 0 || max(s.ByzantineCount, s.RejoinerCount) > s.getMaxFaulty():
		return fmt.Errorf("a count, index or delay is negative, or liar_count or rejoiner_count exceeds %d", s.getMaxFaulty())
	case s.StateChunkSize < 0 || s.StateChunkSize%8 != 0 || s.PaymentSize < 0:
		return fmt.Errorf("state_chunk_size is %d and payment_size is %d, expected a multiple of 8 and neither to be negative", s.StateChunkSize, s.PaymentSize)
	case len(s.Phases) == 0 || s.Phases[len(s.Phases)-1].Outage != OutageNone:
		return errors.New("phases must end with a phase that has no outage")
	}
	for index, phase := range s.Phases {
		if phase.DurationMs < 1 || !slices.Contains(outages, phase.Outage) || !slices.Contains(events, phase.Event) {
			return fmt.Errorf("phase %d is %+v, expected a positive duration_ms, an outage among %q and an event among %q", index, phase, outages, events)
		}
		if min(phase.PaymentCount, phase.NoOpRate, phase.OwnChangeIntervalMs) < 0 {
			return fmt.Errorf("phase %d is %+v, expected no negative count, rate or interval", index, phase)
		}
	}
	for index, link := range s.Links {
		if err := link.validate(); err != nil {
			return fmt.Errorf("link %d: %w", index, err)
		}
	}
	for index, rule := range s.Rules {
		if err := rule.Validate(); err != nil {
			return fmt.Errorf("rule %d: %w", index, err)
		}
		if rule.FirstPhase < 0 {
			return fmt.Errorf("rule %d has first_phase %d, expected at least 0", index, rule.FirstPhase)
		}
	}
	return nil
}

// FormatReplayCommand returns the shell command that repeats the run.
func (s *Schedule) FormatReplayCommand() string {
	// A schedule holds only numbers and names, so encoding cannot fail and needs no escape for the shell.
	encoded, _ := json.Marshal(s)
	return fmt.Sprintf("go run ./cmd/viewsync-simulate replay '%s'", encoded)
}

func (s *Schedule) clone() Schedule {
	clone := *s
	clone.Phases, clone.Rules, clone.Links = slices.Clone(s.Phases), slices.Clone(s.Rules), slices.Clone(s.Links)
	return clone
}

func (s *Schedule) getMaxFaulty() int { return (s.Size - 1) / 3 }

func (s *Schedule) getLinkDelay() simulation.Latency {
	added := time.Duration(s.LinkDelayMs) * time.Millisecond
	return simulation.Latency{Min: added + 200*time.Microsecond, Max: added + time.Millisecond}
}

// assignRoles returns the Byzantine replicas, the rejoiners and the other correct replicas.
func (s *Schedule) assignRoles() (byzantineReplicas, rejoiners, others []protocol.MemberID) {
	correctCount := s.Size - s.ByzantineCount
	for index := range s.ByzantineCount {
		byzantineReplicas = append(byzantineReplicas, protocol.MemberID((s.FirstByzantine+index)%s.Size))
	}
	for index := range correctCount {
		others = append(others, protocol.MemberID((s.FirstByzantine+s.ByzantineCount+(s.RejoinerOffset+index)%correctCount)%s.Size))
	}
	return byzantineReplicas, others[:s.RejoinerCount], others[s.RejoinerCount:]
}

func (s *Schedule) getStateSize() int { return s.StateChunkCount * s.StateChunkSize }

func (s *Schedule) hasPayments() bool {
	return slices.ContainsFunc(s.Phases, func(phase Phase) bool { return phase.PaymentCount > 0 })
}

func (p *Phase) restartsRejoiners() bool { return p.Event == EventRestart || p.Event == EventLoseDisk }

// beginsRejoin reports whether the rejoiners return at the start of the phase at index.
func (s *Schedule) beginsRejoin(index int) bool {
	return s.Phases[index].Outage == OutageNone && (s.Phases[index].restartsRejoiners() || index > 0 && s.Phases[index-1].Outage != OutageNone)
}

// shiftPhaseRanges adjusts the rules and links after the insertion or removal of a phase at index.
func (s *Schedule) shiftPhaseRanges(index, offset int) {
	shiftRange := func(first, last *int) {
		if *first > index {
			*first += offset
		}
		if *last >= index {
			*last += offset
		}
	}
	for ruleIndex := range s.Rules {
		shiftRange(&s.Rules[ruleIndex].FirstPhase, &s.Rules[ruleIndex].LastPhase)
	}
	for linkIndex := range s.Links {
		shiftRange(&s.Links[linkIndex].FirstPhase, &s.Links[linkIndex].LastPhase)
	}
}

// removePhase deletes the phase at index, which is not the last, and the rules and links that apply only to it.
func (s *Schedule) removePhase(index int) {
	s.Phases = slices.Delete(s.Phases, index, index+1)
	s.shiftPhaseRanges(index, -1)
	s.Rules = slices.DeleteFunc(s.Rules, func(rule byzantine.Rule) bool { return rule.LastPhase < rule.FirstPhase })
	s.Links = slices.DeleteFunc(s.Links, func(link Link) bool { return link.LastPhase < link.FirstPhase })
}

// insertPhase adds phase before the one at index, with the same rules and links as that.
func (s *Schedule) insertPhase(index int, phase Phase) {
	s.Phases = slices.Insert(s.Phases, index, phase)
	s.shiftPhaseRanges(index, 1)
}
