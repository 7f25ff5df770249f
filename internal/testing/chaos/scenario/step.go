package scenario

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
)

// Action is what a step does.
type Action string

// The actions. docs/internals/testing.md describes each.
const (
	Wait         Action = "wait"
	Kill         Action = "kill"
	Stop         Action = "stop"
	Terminate    Action = "terminate"
	Start        Action = "start"
	Restart      Action = "restart"
	Pause        Action = "pause"
	Resume       Action = "resume"
	Stall        Action = "stall"
	SaveDisk     Action = "save_disk"
	RestoreDisk  Action = "restore_disk"
	EraseDisk    Action = "erase_disk"
	FlipBits     Action = "flip_bits"
	TruncateFile Action = "truncate_file"
	SlowDisk     Action = "slow_disk"
	HangDisk     Action = "hang_disk"
	ResumeDisk   Action = "resume_disk"
	SetLink      Action = "set_link"
	StopDNS      Action = "stop_dns"
	StartDNS     Action = "start_dns"
	Isolate      Action = "isolate"
	Partition    Action = "partition"
	Cut          Action = "cut"
	Flap         Action = "flap"
	Heal         Action = "heal"
	SetRate      Action = "set_rate"
	Submit       Action = "submit"
	Activate     Action = "activate"

	RotateKeys     Action = "rotate_keys"
	Move           Action = "move"
	AddMembers     Action = "add_members"
	AddObservers   Action = "add_observers"
	RemoveMembers  Action = "remove_members"
	ReplaceMembers Action = "replace_members"
	Upgrade        Action = "upgrade"
	Vote           Action = "vote"
)

// Condition is what a step waits for after its action.
type Condition string

// The conditions. docs/internals/testing.md describes each.
const (
	Rejoined        Condition = "rejoined"
	HistoryComplete Condition = "history_complete"
	NewView         Condition = "new_view"
	InViewChange    Condition = "view_change"
	InTransfer      Condition = "transfer"
)

var conditions = []Condition{Rejoined, HistoryComplete, NewView, InViewChange, InTransfer}

// Step waits for After, performs Action, then waits for Until.
type Step struct {
	After  Duration  `toml:"after"`
	Action Action    `toml:"action"`
	Until  Condition `toml:"until"`
	Repeat int       `toml:"repeat"` // number of times that the step runs; 0 means 1

	Replicas Selector   `toml:"replicas"`
	Name     string     `toml:"name"` // names Replicas for later steps
	Peers    Selector   `toml:"peers"`
	OneWay   Direction  `toml:"one_way"`
	Groups   []Selector `toml:"groups"`
	Down     Duration   `toml:"down"`
	Up       Duration   `toml:"up"`
	Files    string     `toml:"files"` // glob relative to the data directory
	Count    int        `toml:"count"`
	Rate     *int       `toml:"rate"`

	MegabitsPerSecond         float64  `toml:"mbit_per_second"`
	UploadMegabitsPerSecond   float64  `toml:"upload_mbit_per_second"`
	DownloadMegabitsPerSecond float64  `toml:"download_mbit_per_second"`
	IsUplinkShared            bool     `toml:"shared_uplink"`
	LossPercent               float64  `toml:"loss_percent"`
	RoundTrip                 Duration `toml:"round_trip"`
	Jitter                    Duration `toml:"jitter"`
	Delay                     Duration `toml:"delay"`     // of each sync call
	Behaviors                 []string `toml:"behaviors"` // to activate; empty means all, and the clients

	// A vote has one of these, in the words of "viewsync members propose".
	Motion    string `toml:"motion"`
	Parameter string `toml:"parameter"`

	// ExpectViews is the number of distinct installed views that must exist after the step.
	ExpectViews int `toml:"expect_views"`

	// Phase starts a period, ending at the next one, with its own latency and commit gap figures.
	Phase          string   `toml:"phase"`
	GapTarget      Duration `toml:"gap_target"`
	P99Target      Duration `toml:"p99_target"`
	MaxTarget      Duration `toml:"max_target"`       // of the slowest request
	P99RatioTarget float64  `toml:"p99_ratio_target"` // relative to the first phase
	RejoinTarget   Duration `toml:"rejoin_target"`    // overrides the target for the kind of outage
}

// Direction restricts a cut to the packets that the step's replicas send or receive.
type Direction string

// The directions of a one-way cut.
const (
	Outgoing Direction = "outgoing"
	Incoming Direction = "incoming"
)

// actionKeys lists the keys that an action requires and those that it also accepts.
var actionKeys = map[Action]struct{ required, optional []string }{
	Wait:         {optional: []string{"replicas"}},
	Kill:         {required: []string{"replicas"}},
	Stop:         {required: []string{"replicas"}},
	Terminate:    {required: []string{"replicas"}},
	Start:        {required: []string{"replicas"}},
	Restart:      {required: []string{"replicas"}},
	Pause:        {required: []string{"replicas"}},
	Resume:       {required: []string{"replicas"}},
	Stall:        {required: []string{"replicas", "down", "up", "count"}},
	SaveDisk:     {required: []string{"replicas"}},
	RestoreDisk:  {required: []string{"replicas"}},
	EraseDisk:    {required: []string{"replicas"}},
	FlipBits:     {required: []string{"replicas", "files", "count"}},
	TruncateFile: {required: []string{"replicas", "files", "count"}},
	Isolate:      {required: []string{"replicas"}, optional: []string{"one_way"}},
	Partition:    {required: []string{"groups"}},
	Cut:          {required: []string{"replicas", "peers"}, optional: []string{"one_way"}},
	Flap:         {required: []string{"replicas", "peers", "down", "up", "count"}, optional: []string{"one_way"}},
	Heal:         {optional: []string{"replicas"}},
	SetRate:      {required: []string{"rate"}},
	Submit:       {},
	Activate:     {optional: []string{"behaviors"}},
	SlowDisk:     {required: []string{"replicas", "delay"}},
	HangDisk:     {required: []string{"replicas"}},
	ResumeDisk:   {required: []string{"replicas"}},
	SetLink:      {required: []string{"replicas"}, optional: []string{"mbit_per_second", "upload_mbit_per_second", "download_mbit_per_second", "shared_uplink", "loss_percent", "round_trip", "jitter"}},
	StopDNS:      {},
	StartDNS:     {},

	RotateKeys:     {required: []string{"replicas"}},
	Move:           {required: []string{"replicas"}},
	AddMembers:     {required: []string{"count"}},
	AddObservers:   {required: []string{"count"}},
	RemoveMembers:  {required: []string{"replicas"}},
	ReplaceMembers: {required: []string{"replicas"}},
	Upgrade:        {required: []string{"replicas"}},
	Vote:           {optional: []string{"motion", "parameter"}},
}

var groupNamePattern = regexp.MustCompile(`^[a-z][a-z0-9_]*$`)

// validate checks the step and records the group that it names in roles.
func (s *Step) validate(roles *Roles) error {
	if err := s.validateKeys(); err != nil {
		return err
	}
	if err := s.validateValues(); err != nil {
		return err
	}
	if s.Replicas != "" {
		replicas, err := roles.Resolve(s.Replicas)
		if err != nil {
			return err
		}
		if s.Name != "" {
			roles.SetGroup(s.Name, replicas)
		}
	}
	if s.Peers != "" {
		if _, err := roles.Resolve(s.Peers); err != nil {
			return err
		}
	}
	_, err := roles.ResolvePartition(s.Groups)
	return err
}

func (s *Step) validateKeys() error {
	keys, found := actionKeys[s.Action]
	if !found {
		return fmt.Errorf("action is %q, expected one of %v", s.Action, slices.Sorted(maps.Keys(actionKeys)))
	}
	isSet := map[string]bool{
		"replicas": s.Replicas != "", "peers": s.Peers != "", "one_way": s.OneWay != "", "groups": len(s.Groups) > 0,
		"down": s.Down.Duration > 0, "up": s.Up.Duration > 0, "files": s.Files != "", "count": s.Count != 0, "rate": s.Rate != nil,
		"mbit_per_second": s.MegabitsPerSecond != 0, "loss_percent": s.LossPercent != 0, "delay": s.Delay.Duration > 0, "behaviors": len(s.Behaviors) > 0,
		"upload_mbit_per_second": s.UploadMegabitsPerSecond != 0, "download_mbit_per_second": s.DownloadMegabitsPerSecond != 0, "shared_uplink": s.IsUplinkShared,
		"round_trip": s.RoundTrip.Duration > 0, "jitter": s.Jitter.Duration > 0, "motion": s.Motion != "", "parameter": s.Parameter != "",
	}
	for _, key := range slices.Sorted(maps.Keys(isSet)) {
		isRequired := slices.Contains(keys.required, key)
		if isRequired && !isSet[key] {
			return fmt.Errorf("action %s requires %s", s.Action, key)
		}
		if !isRequired && isSet[key] && !slices.Contains(keys.optional, key) {
			return fmt.Errorf("action %s does not accept %s", s.Action, key)
		}
	}
	return nil
}

func (s *Step) validateValues() error {
	caps := map[string]float64{"mbit_per_second": s.MegabitsPerSecond, "upload_mbit_per_second": s.UploadMegabitsPerSecond, "download_mbit_per_second": s.DownloadMegabitsPerSecond}
	for _, key := range slices.Sorted(maps.Keys(caps)) {
		if isInRange := caps[key] >= 0.1 && caps[key] <= 100_000; caps[key] != 0 && !isInRange {
			return fmt.Errorf("%s is %g, expected 0.1 to 100000", key, caps[key])
		}
	}
	switch {
	case s.Until != "" && !slices.Contains(conditions, s.Until):
		return fmt.Errorf("until is %q, expected one of %v", s.Until, conditions)
	case (s.Until == InViewChange || s.Until == InTransfer || s.Name != "") && s.Replicas == "":
		return errors.New("name, until = view_change and until = transfer require replicas")
	case s.Action == Vote && (s.Motion == "") == (s.Parameter == ""):
		return errors.New("action vote requires one of motion and parameter")
	case s.OneWay != "" && s.OneWay != Outgoing && s.OneWay != Incoming:
		return fmt.Errorf("one_way is %q, expected %s or %s", s.OneWay, Outgoing, Incoming)
	case s.Name != "" && (!groupNamePattern.MatchString(s.Name) || slices.Contains([]string{groupAll, groupByzantineReplicas, "leader"}, s.Name)):
		return fmt.Errorf("name is %q, expected a lowercase identifier other than all, liars and leader", s.Name)
	case s.Files != "" && !filepath.IsLocal(s.Files):
		return fmt.Errorf("files is %q, expected a pattern inside the data directory", s.Files)
	case s.Count < 0 || s.Repeat < 0 || (s.Rate != nil && *s.Rate < 0):
		return errors.New("count, repeat and rate must not be negative")
	case s.MegabitsPerSecond != 0 && (s.UploadMegabitsPerSecond != 0 || s.DownloadMegabitsPerSecond != 0):
		return errors.New("mbit_per_second sets both directions, so it excludes upload_mbit_per_second and download_mbit_per_second")
	case s.IsUplinkShared && s.UploadMegabitsPerSecond == 0:
		return errors.New("shared_uplink requires upload_mbit_per_second")
	case s.Jitter.Duration > 0 && s.RoundTrip.Duration == 0:
		return errors.New("jitter requires round_trip")
	case !(s.LossPercent >= 0 && s.LossPercent <= 50):
		return fmt.Errorf("loss_percent is %g, expected 0 to 50", s.LossPercent)
	case (s.GapTarget.Duration > 0 || s.P99Target.Duration > 0 || s.MaxTarget.Duration > 0 || s.P99RatioTarget > 0) && s.Phase == "":
		return errors.New("gap_target, p99_target, max_target and p99_ratio_target require phase")
	}
	return nil
}
