// Package scenario defines the TOML format of fault scenarios. docs/internals/testing.md is its reference.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// MaxReplicaCount is the limit of the link addressing scheme, which uses one byte per replica.
	MaxReplicaCount = 255
)

// Scenario is a cluster, a load and a sequence of faults.
type Scenario struct {
	Name         string             `toml:"-"`
	Description  string             `toml:"description"`
	ReplicaCount int                `toml:"replicas"`
	JoinerCount  int                `toml:"joiners"` // further firms that steps admit
	AccountCount int                `toml:"accounts"`
	Seed         uint64             `toml:"seed"`
	HostNames    bool               `toml:"host_names"` // replicas dial names instead of addresses
	Release      string             `toml:"release"`    // the commit that replicas run until they are upgraded
	Settings     []Settings         `toml:"settings"`
	Load         Load               `toml:"load"`
	Byzantine    []ByzantineReplica `toml:"liars"`
	Clients      []Clients          `toml:"clients"`
	Counters     []Counter          `toml:"counters"`
	Expect       Expect             `toml:"expect"`
	Steps        []Step             `toml:"steps"`
}

// Load is the open-loop load at the start of a scenario.
type Load struct {
	Rate        int     `toml:"rate"`         // instructions per second; 0 is idle
	RequestSize int     `toml:"request_size"` // instructions per request
	Skew        float64 `toml:"skew"`         // Zipf exponent
}

// Settings gives replicas a settings.toml.
type Settings struct {
	Replicas Selector `toml:"replicas"`
	Content  string   `toml:"content"`
}

// ByzantineReplica assigns Byzantine behaviors to replicas.
type ByzantineReplica struct {
	Replicas  Selector `toml:"replicas"`
	Behaviors []string `toml:"behaviors"`
}

// Expect holds conditions that fail the run, in addition to the promises. A nil field is unchecked.
type Expect struct {
	MaxViewChanges     *int `toml:"max_view_changes"`
	MinViewChanges     *int `toml:"min_view_changes"`
	MaxStateTransfers  *int `toml:"max_state_transfers"`
	MinStateTransfers  *int `toml:"min_state_transfers"`
	MinEpoch           *int `toml:"min_epoch"`
	MinProtocolVersion *int `toml:"min_protocol_version"`
	MaxMemoryMB        *int `toml:"max_memory_mb"`
	MinEquivocators    *int `toml:"min_equivocators"` // replicas against which exported evidence is valid
	MaxLagMs           *int `toml:"max_lag_ms"`       // of a replica that has rejoined; see localcluster.RejoinTracker.GetLag
}

// Duration is a time.Duration that TOML spells as a string, such as "1.5s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	if err == nil && d.Duration < 0 {
		return fmt.Errorf("duration is %s, expected at least 0s", text)
	}
	return err
}

// Read parses a scenario file. Omitted settings are those of the standard load. Call Validate after
// applying any overrides.
func Read(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	scenario, err := parseScenario(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	scenario.Name = strings.TrimSuffix(filepath.Base(path), ".toml")
	return scenario, nil
}

func parseScenario(data []byte) (*Scenario, error) {
	scenario := &Scenario{
		ReplicaCount: 31,
		AccountCount: 3_000_000,
		Seed:         1,
		Load:         Load{Rate: 40_000, RequestSize: 100, Skew: 1.1},
	}
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(scenario)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return nil, fmt.Errorf("line %d: %w", line, err)
	}
	return scenario, err
}

// ScaleRates multiplies every rate by factor. A rate above zero stays above zero.
func (s *Scenario) ScaleRates(factor float64) {
	scaleRate := func(rate *int) { *rate = int(math.Ceil(float64(*rate) * factor)) }
	scaleRate(&s.Load.Rate)
	for _, step := range s.Steps {
		if step.Rate != nil {
			scaleRate(step.Rate)
		}
	}
}

// Validate reports the first mistake that can be found without running the scenario.
func (s *Scenario) Validate(knownBehaviors []string) error {
	switch {
	case s.ReplicaCount < protocol.MinReplicas || s.ReplicaCount > MaxReplicaCount:
		return fmt.Errorf("replicas is %d, expected %d to %d", s.ReplicaCount, protocol.MinReplicas, MaxReplicaCount)
	case s.JoinerCount < 0 || s.GetMemberCount() > MaxReplicaCount:
		return fmt.Errorf("joiners is %d, expected 0 to %d", s.JoinerCount, MaxReplicaCount-s.ReplicaCount)
	case s.AccountCount < 2*s.ReplicaCount:
		return fmt.Errorf("accounts is %d, expected at least two per replica", s.AccountCount)
	case s.Load.Rate < 0:
		return fmt.Errorf("load.rate is %d, expected at least 0", s.Load.Rate)
	case s.Load.RequestSize < 1 || s.Load.RequestSize > protocol.MaxRequestInstructions:
		return fmt.Errorf("load.request_size is %d, expected 1 to %d", s.Load.RequestSize, protocol.MaxRequestInstructions)
	case len(s.Steps) == 0:
		return errors.New("the scenario has no steps")
	}
	behaviors, err := s.ResolveByzantineReplicas()
	if err != nil {
		return err
	}
	for _, behavior := range slices.Concat(behaviors...) {
		if !slices.Contains(knownBehaviors, behavior) {
			return fmt.Errorf("behavior is %q, expected one of %v", behavior, knownBehaviors)
		}
	}
	if !s.HostNames && (s.HasAction(StopDNS) || s.HasAction(StartDNS)) {
		return fmt.Errorf("%s and %s require host_names = true", StopDNS, StartDNS)
	}
	roles := NewRoles(s.ReplicaCount, behaviors)
	roles.MemberCount = s.GetMemberCount()
	for _, settings := range s.Settings {
		if _, err := roles.Resolve(settings.Replicas); err != nil {
			return fmt.Errorf("settings: %w", err)
		}
	}
	for i := range s.Steps {
		if err := s.Steps[i].validate(roles); err != nil {
			return fmt.Errorf("step %d: %w", i+1, err)
		}
	}
	return s.validateMisbehavior()
}

// ResolveByzantineReplicas returns the behaviors of each replica; a correct replica has none. Byzantine replicas are chosen
// before the cluster starts, so their selectors see the leader of view 1.
func (s *Scenario) ResolveByzantineReplicas() ([][]string, error) {
	behaviors := make([][]string, s.GetMemberCount())
	for _, byzantineReplica := range s.Byzantine {
		replicas, err := NewRoles(s.ReplicaCount, nil).Resolve(byzantineReplica.Replicas)
		if err != nil {
			return nil, fmt.Errorf("liars: %w", err)
		}
		if len(byzantineReplica.Behaviors) == 0 {
			return nil, fmt.Errorf("liars %q have no behaviors", byzantineReplica.Replicas)
		}
		for _, replica := range replicas {
			behaviors[replica] = append(behaviors[replica], byzantineReplica.Behaviors...)
		}
	}
	if byzantineCount := len(NewRoles(s.ReplicaCount, behaviors).groups[groupByzantineReplicas]); byzantineCount > s.GetFaultLimit() {
		return nil, fmt.Errorf("the scenario has %d Byzantine replicas, expected at most f = %d", byzantineCount, s.GetFaultLimit())
	}
	return behaviors, nil
}

// GetMemberCount counts the first members and the joiners.
func (s *Scenario) GetMemberCount() int { return s.ReplicaCount + s.JoinerCount }

// GetFaultLimit returns f, the number of faulty replicas that the cluster tolerates.
func (s *Scenario) GetFaultLimit() int { return (s.ReplicaCount - 1) / 3 }
