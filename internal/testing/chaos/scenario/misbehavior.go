package scenario

import (
	"errors"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/testing/chaos/badclient"
)

// Clients makes the clients of members misbehave. Those members send none of the load.
type Clients struct {
	Members   Selector `toml:"members"`
	Behaviors []string `toml:"behaviors"`
}

// Counter bounds the growth of a sum of metrics of the correct replicas during a phase, for example
// to show that a misbehavior reached them.
type Counter struct {
	Name   string   `toml:"name"`
	Series []string `toml:"series"` // as /metrics spells them
	Phase  string   `toml:"phase"`
	// MinTotal and MaxTotal bound the sum over the replicas, and MinRatePerByzantineReplica the growth per second at each.
	MaxTotal                   *float64 `toml:"max_total"`
	MinTotal                   float64  `toml:"min_total"`
	MinRatePerByzantineReplica float64  `toml:"min_rate_per_liar"`
}

func (s *Scenario) validateMisbehavior() error {
	for index, step := range s.Steps {
		for _, behavior := range step.Behaviors {
			if !slices.Contains(s.ListByzantineBehaviors(), behavior) {
				return fmt.Errorf("step %d: behavior is %q, expected one of the Byzantine behaviors %v", index+1, behavior, s.ListByzantineBehaviors())
			}
		}
	}
	for _, clients := range s.Clients {
		if _, err := s.ResolveMembers(clients); err != nil {
			return fmt.Errorf("clients: %w", err)
		}
		if len(clients.Behaviors) == 0 {
			return fmt.Errorf("clients %q have no behaviors", clients.Members)
		}
		for _, behavior := range clients.Behaviors {
			if !slices.Contains(badclient.ListBehaviors(), behavior) {
				return fmt.Errorf("client behavior is %q, expected one of %v", behavior, badclient.ListBehaviors())
			}
		}
	}
	if len(s.ListMisbehavingMembers()) == s.ReplicaCount {
		return errors.New("the clients of every member misbehave, expected at least one member to send the load")
	}
	for _, counter := range s.Counters {
		if counter.Name == "" || len(counter.Series) == 0 {
			return errors.New("a counter requires name and series")
		}
		if counter.Phase == "" || !slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Phase == counter.Phase }) {
			return fmt.Errorf("counter %q has phase %q, expected the phase of a step", counter.Name, counter.Phase)
		}
	}
	return nil
}

// ResolveMembers returns the members that clients selects in view 1.
func (s *Scenario) ResolveMembers(clients Clients) ([]int, error) {
	return NewRoles(s.ReplicaCount, nil).Resolve(clients.Members)
}

// ListMisbehavingMembers returns the members of every Clients entry of a valid scenario, in ascending order.
func (s *Scenario) ListMisbehavingMembers() []int {
	var members []int
	for _, clients := range s.Clients {
		selected, _ := s.ResolveMembers(clients)
		members = append(members, selected...)
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// ListByzantineBehaviors returns the behaviors of every ByzantineReplica, in ascending order.
func (s *Scenario) ListByzantineBehaviors() []string {
	var behaviors []string
	for _, byzantineReplica := range s.Byzantine {
		behaviors = append(behaviors, byzantineReplica.Behaviors...)
	}
	slices.Sort(behaviors)
	return slices.Compact(behaviors)
}

// HasAction reports whether a step performs action.
func (s *Scenario) HasAction(action Action) bool {
	return slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Action == action })
}
