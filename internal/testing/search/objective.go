package search

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// Objective is a value that the search maximizes and that the product bounds. docs/internals/simulator.md defines each.
type Objective int

// Objectives.
const (
	ObjectiveRejoinTime Objective = iota
	ObjectiveDegradedRejoinTime
	ObjectivePaymentWait
	ObjectiveSingleFaultWait
	ObjectiveDegradedWait
	ObjectiveCommitGap
	ObjectiveCommitGapRatio
	ObjectiveViewChanges
	ObjectiveLatencyRatio
	ObjectiveRefusalTime
	ObjectiveUnreportedRefusalTime
	ObjectiveCount
)

// The bounds are requirements on the product. None is derived from its current timeouts or policies.
var objectives = [ObjectiveCount]struct {
	name  string
	bound float64
	// isDuration means that the values are in seconds.
	isDuration bool
}{
	ObjectiveRejoinTime:            {"rejoin time", 3, true},
	ObjectiveDegradedRejoinTime:    {"degraded rejoin time", 10, true},
	ObjectivePaymentWait:           {"payment wait", 5, true},
	ObjectiveSingleFaultWait:       {"single fault wait", 1, true},
	ObjectiveDegradedWait:          {"degraded wait", 30, true},
	ObjectiveCommitGap:             {"commit gap", 30, true},
	ObjectiveCommitGapRatio:        {"commit gap ratio", 1, false},
	ObjectiveViewChanges:           {"view changes", 1, false},
	ObjectiveLatencyRatio:          {"p99 ratio", 1.5, false},
	ObjectiveRefusalTime:           {"refusal time", 10, true},
	ObjectiveUnreportedRefusalTime: {"unreported refusal time", 1, true},
}

func (o Objective) String() string { return objectives[o].name }

// IsDuration reports whether the values of the objective are in seconds.
func (o Objective) IsDuration() bool { return objectives[o].isDuration }

// FormatValue returns value with the unit of the objective.
func (o Objective) FormatValue(value float64) string {
	if o.IsDuration() {
		return time.Duration(value * float64(time.Second)).Round(time.Millisecond).String()
	}
	return fmt.Sprintf("%.3g", value)
}

// Values holds one value for each objective.
type Values [ObjectiveCount]float64

func (v *Values) raiseValue(objective Objective, value float64) {
	v[objective] = max(v[objective], value)
}

// Bounds holds the values above which a run fails. A value of 0 stands for the default.
type Bounds Values

// GetBound returns the bound on objective.
func (b *Bounds) GetBound(objective Objective) float64 {
	return cmp.Or(b[objective], objectives[objective].bound)
}

// getRatio returns the value of objective in outcome as a multiple of its bound.
func (b *Bounds) getRatio(objective Objective, outcome *Outcome) float64 {
	return outcome.Values[objective] / b.GetBound(objective)
}

// CheckValue returns an error if value exceeds the bound on objective.
func (b *Bounds) CheckValue(objective Objective, value float64) error {
	if bound := b.GetBound(objective); value > bound {
		return fmt.Errorf("%s is %s, expected at most %s", objective, objective.FormatValue(value), objective.FormatValue(bound))
	}
	return nil
}

// CheckValues returns an error for each of values that exceeds its bound.
func (b *Bounds) CheckValues(values Values) (err error) {
	for objective := range ObjectiveCount {
		err = errors.Join(err, b.CheckValue(objective, values[objective]))
	}
	return err
}
