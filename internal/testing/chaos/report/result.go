// Package report holds the result of a scenario and renders it as text and as HTML.
package report

import (
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"mirova.example/viewsync/internal/testing/checker"
)

// MemoryTargetMB bounds the resident memory of a replica.
const MemoryTargetMB = 500

// LagTarget bounds how far a correct replica trails the cluster, unless it is rejoining.
const LagTarget = time.Second

// Result is what one run of a scenario showed. Times are seconds since the load started.
type Result struct {
	Scenario     string    `json:"scenario"`
	Description  string    `json:"description"`
	StartTime    time.Time `json:"start_time"`
	Build        string    `json:"build"`
	Network      string    `json:"network"`
	ReplicaCount int       `json:"replicas"`
	AccountCount int       `json:"accounts"`
	Rate         int       `json:"rate"`
	RequestSize  int       `json:"request_size"`

	Passed     bool               `json:"passed"`
	Violations checker.Violations `json:"violations"`
	Check      checker.Summary    `json:"check"`

	ViewChanges    int           `json:"view_changes"`
	StateTransfers int           `json:"state_transfers"`
	Measurements   []Measurement `json:"measurements"`
	Rejoins        []Rejoin      `json:"rejoins"`
	Counters       []Counter     `json:"counters"`
	Phases         []Phase       `json:"phases"`
	Events         []Event       `json:"events"`

	// The series are plotted in the HTML report and omitted from JSON.
	Replicas [][]ReplicaPoint `json:"-"`
	Latency  []Latency        `json:"-"`
}

// Measurement is a figure with its target, which is an upper bound. A miss does not fail the run.
type Measurement struct {
	Name   string  `json:"name"`
	Phase  string  `json:"phase,omitempty"` // empty if the figure is not that of one phase
	Detail string  `json:"detail"`
	Value  float64 `json:"value"`
	Target float64 `json:"target"`
	Unit   string  `json:"unit"`
}

// IsMet reports whether the value is within the target.
func (m Measurement) IsMet() bool { return m.Value <= m.Target }

// Rejoin is one return of one replica to the connected quorum.
type Rejoin struct {
	Replica int     `json:"replica"`
	Name    string  `json:"name"`
	Start   float64 `json:"start_s"`
	// IsComplete is false if the replica left again, or the run ended, before it rejoined.
	IsComplete bool    `json:"complete"`
	Duration   float64 `json:"duration_s"`
	Target     float64 `json:"target_s"`
}

// Counter is the growth of a metric of the correct replicas during one phase.
type Counter struct {
	Name  string  `json:"name"`
	Phase string  `json:"phase"`
	Total float64 `json:"total"`
	// LowestRate is per second, at the replica that counted least.
	LowestRate float64 `json:"lowest_rate"`
}

// Latency describes the requests that were due in one period, timed from when each was due.
type Latency struct {
	Start          float64 `json:"start_s"`
	End            float64 `json:"end_s"`
	SavedPerSecond float64 `json:"saved_per_second"` // instructions saved during the period
	P50            float64 `json:"p50_ms"`
	P99            float64 `json:"p99_ms"`
	Max            float64 `json:"max_ms"`
}

// Phase is a named period of a scenario.
type Phase struct {
	Name string `json:"name"`
	Latency
	LongestGap float64 `json:"longest_gap_ms"`
	// HasNoQuorum means that no quorum was connected from the first step of the phase to its end.
	HasNoQuorum bool `json:"no_quorum,omitempty"`
}

// FormatSavedRate returns SavedPerSecond as text.
func (p Phase) FormatSavedRate() string {
	if p.HasNoQuorum {
		return "no quorum"
	}
	return FormatNumber(p.SavedPerSecond)
}

// Event is a step that the runner performed.
type Event struct {
	Time float64 `json:"time_s"`
	Text string  `json:"text"`
}

// The states of a ReplicaPoint that a replica cannot report itself.
const (
	StateDown   = "down"
	StatePaused = "paused"
	StateCutOff = "cut_off"
)

// ReplicaPoint is one observation of a replica. A replica that did not answer keeps its last view.
type ReplicaPoint struct {
	Time     float64
	State    string
	View     uint64
	Lag      uint64 // blocks between its last executed and the highest committed one
	MemoryMB float64
}

// FormatNumber keeps three significant digits, or all digits before the decimal point.
func FormatNumber(value float64) string {
	if value >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}

// GetVerdict returns PASS or FAIL.
func (r *Result) GetVerdict() string {
	if r.Passed {
		return "PASS"
	}
	return "FAIL"
}

// DescribeSetup returns one line about the cluster and the load.
func (r *Result) DescribeSetup() string {
	return fmt.Sprintf("%d replicas, %d accounts, %d instructions/s in requests of %d, %s network; view changes: %d, state transfers: %d",
		r.ReplicaCount, r.AccountCount, r.Rate, r.RequestSize, r.Network, r.ViewChanges, r.StateTransfers)
}

// DescribeRun returns one line about when the run started and what it tested.
func (r *Result) DescribeRun() string {
	return fmt.Sprintf("Started at %s with build %s", r.StartTime.Format(time.RFC3339), r.Build)
}

// WriteText writes the result for a terminal.
func (r *Result) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\n%s\n\nPHASE\tSECONDS\tSAVED/S\tP50 MS\tP99 MS\tMAX MS\tGAP MS\n", r.DescribeRun(), r.DescribeSetup())
	for _, phase := range r.Phases {
		fmt.Fprint(table, phase.Name, "\t", FormatNumber(phase.End-phase.Start), "\t", phase.FormatSavedRate())
		for _, value := range []float64{phase.P50, phase.P99, phase.Max, phase.LongestGap} {
			fmt.Fprint(table, "\t", FormatNumber(value))
		}
		fmt.Fprintln(table)
	}
	fmt.Fprint(table, "\nMEASURE\tVALUE\tTARGET\t\tDETAIL\n")
	for _, m := range r.Measurements {
		outcome := "met"
		if !m.IsMet() {
			outcome = "MISSED"
		}
		fmt.Fprintf(table, "%s\t%s %s\t%s %s\t%s\t%s\n", m.Name, FormatNumber(m.Value), m.Unit, FormatNumber(m.Target), m.Unit, outcome, m.Detail)
	}
	if len(r.Counters) > 0 {
		fmt.Fprint(table, "\nCOUNTER\tTOTAL\tLOWEST PER SECOND\tPHASE\n")
	}
	for _, c := range r.Counters {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", c.Name, FormatNumber(c.Total), FormatNumber(c.LowestRate), c.Phase)
	}
	fmt.Fprintf(table, "\n%s\n", r.Check)
	for _, violation := range r.Violations {
		fmt.Fprintln(table, "VIOLATION", violation)
	}
	fmt.Fprintln(table, r.GetVerdict(), r.Scenario)
	return table.Flush()
}
