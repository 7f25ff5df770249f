package byzantine

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Actions of a Rule, apart from the names of behaviors.
const (
	// ActionWithhold drops outgoing messages.
	ActionWithhold = "withhold"
	// ActionIgnore drops incoming messages, which keeps that part of the Byzantine replica's state old.
	ActionIgnore = "ignore"
	// ActionDelay sends messages after Delay.
	ActionDelay = "delay"
	// ActionAdaptDelay delays responses for as long as their receiver does not ask another peer. Each
	// response lengthens the delay by Percent, up to Delay, and each observed hedge shortens it.
	ActionAdaptDelay = "adapt-delay"
	// ActionTruncate cuts the lists of a response to one item.
	ActionTruncate = "truncate"
	// ActionReplay sends one recorded message per Delay, in their original order, after skipping Percent of them.
	ActionReplay = "replay"
	// ActionFalsify changes Field of each status: it inverts a flag, adds Percent to a number, and adds
	// Percent of the time since the rule began to a duration.
	ActionFalsify = "falsify"
	// ActionFlood makes each Byzantine replica send one message per Delay; see flood.go.
	ActionFlood = "flood"
)

// ListActions returns the actions that are not behaviors.
func ListActions() []string {
	return []string{ActionWithhold, ActionIgnore, ActionDelay, ActionAdaptDelay, ActionTruncate, ActionReplay, ActionFalsify, ActionFlood}
}

// PeerGroup selects the correct replicas to which a Rule applies.
type PeerGroup string

// Peer groups.
const (
	PeersAll       PeerGroup = ""
	PeersRejoiners PeerGroup = "rejoiners"
	PeersOthers    PeerGroup = "others"
	PeersLeader    PeerGroup = "leader"
	PeersFollowers PeerGroup = "followers"
	// PeersMinority is f correct replicas, without which the others and f Byzantine ones are a quorum.
	PeersMinority PeerGroup = "minority"
)

// ListPeerGroups returns all peer groups.
func ListPeerGroups() []PeerGroup {
	return []PeerGroup{PeersAll, PeersRejoiners, PeersOthers, PeersLeader, PeersFollowers, PeersMinority}
}

// Condition restricts a Rule to a state of the cluster.
type Condition string

// Conditions.
const (
	WhenAlways Condition = ""
	// WhenLeading holds while a Byzantine replica leads, and WhenFollowing while a correct one does.
	WhenLeading   Condition = "leading"
	WhenFollowing Condition = "following"
	// WhenEpochEnds holds from the first proposal of an epoch change until the next epoch begins.
	WhenEpochEnds Condition = "epoch-ends"
)

// ListConditions returns all conditions.
func ListConditions() []Condition {
	return []Condition{WhenAlways, WhenLeading, WhenFollowing, WhenEpochEnds}
}

var (
	classSelectors = map[protocol.Class]string{protocol.ClassControl: "class:control", protocol.ClassBatch: "class:batch", protocol.ClassBulk: "class:bulk"}
	phaseSelectors = map[protocol.Phase]string{protocol.PhasePrepare: "phase:prepare", protocol.PhaseCommit: "phase:commit"}
)

// ListGroupSelectors returns the values of Rule.Kinds that select a traffic class, or the votes and certificates of one phase.
func ListGroupSelectors() []string {
	return slices.Concat(slices.Sorted(maps.Values(classSelectors)), slices.Sorted(maps.Values(phaseSelectors)))
}

// Rule is something that every Byzantine replica of a Coalition does from FirstPhase through LastPhase.
type Rule struct {
	FirstPhase int `json:"first_phase"`
	LastPhase  int `json:"last_phase"`
	// Action is from ListActions or ListBehaviors. A behavior uses none of the fields below.
	Action string `json:"action"`
	// Kinds selects the kinds of message whose name contains it, unless it is from ListGroupSelectors.
	Kinds   string    `json:"kinds,omitempty"`
	Peers   PeerGroup `json:"peers,omitempty"`
	When    Condition `json:"when,omitempty"`
	DelayMs int       `json:"delay_ms,omitempty"`
	Percent int       `json:"percent,omitempty"`
	// Field is from ListStatusFields.
	Field string `json:"field,omitempty"`
}

// Validate checks the names in the rule.
func (r *Rule) Validate() error {
	switch actions := slices.Concat(ListActions(), ListBehaviors()); {
	case !slices.Contains(actions, r.Action):
		return fmt.Errorf("action is %q, expected one of %q", r.Action, actions)
	case !slices.Contains(ListPeerGroups(), r.Peers):
		return fmt.Errorf("peers is %q, expected one of %q", r.Peers, ListPeerGroups())
	case r.Action == ActionFalsify && !slices.Contains(ListStatusFields(), r.Field):
		return fmt.Errorf("field is %q, expected one of %q", r.Field, ListStatusFields())
	case !slices.Contains(ListConditions(), r.When):
		return fmt.Errorf("when is %q, expected one of %q", r.When, ListConditions())
	case (r.Action == ActionReplay || r.Action == ActionFlood) && r.DelayMs < 1:
		return fmt.Errorf("delay_ms of a %s is %d, expected at least 1", r.Action, r.DelayMs)
	}
	return nil
}

func (r *Rule) getDelay() time.Duration { return time.Duration(r.DelayMs) * time.Millisecond }

func (r *Rule) selectsKind(kind protocol.Kind) bool {
	switch {
	case strings.HasPrefix(r.Kinds, "class:"):
		return r.Kinds == classSelectors[kind.Class()]
	case strings.HasPrefix(r.Kinds, "phase:"):
		return kind == protocol.KindVote || kind == protocol.KindCertificate
	}
	return strings.Contains(kind.String(), r.Kinds)
}

func (r *Rule) selectsMessage(message protocol.Message) bool {
	if strings.HasPrefix(r.Kinds, "phase:") {
		switch typed := message.(type) {
		case *protocol.Vote:
			return r.Kinds == phaseSelectors[typed.Phase]
		case *protocol.Certificate:
			return r.Kinds == phaseSelectors[typed.Phase]
		}
	}
	return r.selectsKind(message.Kind())
}

// ListStatusFields returns the names of the flags and numbers that a status claims without a signature.
// They are found by reflection, so that a new claim is attacked as soon as it exists.
func ListStatusFields() (names []string) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[protocol.Status]()) {
		if value := reflect.Zero(field.Type); field.IsExported() && (value.CanInt() || value.CanUint() || value.Kind() == reflect.Bool) {
			names = append(names, field.Name)
		}
	}
	return names
}

func (r *Rule) falsifyStatus(status protocol.Status, elapsed time.Duration) *protocol.Status {
	switch field := reflect.ValueOf(&status).Elem().FieldByName(r.Field); {
	case field.CanInt():
		field.SetInt(field.Int() + int64(elapsed)*int64(r.Percent)/100)
	case field.CanUint():
		field.SetUint(uint64(max(0, int64(field.Uint())+int64(field.Uint()+1)*int64(r.Percent)/100)))
	default:
		field.SetBool(!field.Bool())
	}
	return &status
}
