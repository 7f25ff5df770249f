package soak

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/testing/chaos/report"
)

const (
	// A measure is flat if its last tenth is at most maxGrowth times its baseline plus its tolerance, or,
	// for throughput, at least minThroughputRatio times its baseline.
	maxGrowth          = 1.25
	minThroughputRatio = 0.98
	// filledTenthIndex is the first tenth that starts after the duplicate window has filled.
	filledTenthIndex = tenthCount/windowCount + 1
)

type measure struct {
	name, unit string
	// tolerance is the absolute difference that counts as noise.
	tolerance float64
	// baselineIndex is the tenth with which the last one is compared.
	baselineIndex int
	// isRare means that not every tenth has a value, so there is no verdict.
	isRare bool
}

var (
	throughput          = &measure{name: "throughput", unit: "payments/s"}
	tenthLatency        = &measure{name: "p99", unit: "ms", tolerance: 25}
	intervalLatency     = &measure{name: "interval-p99", unit: "ms", tolerance: 10}
	replicaMemory       = &measure{name: "replica-memory", unit: "MB"}
	gatewayMemory       = &measure{name: "gateway-memory", unit: "MB", tolerance: 20}
	replicaDisk         = &measure{name: "replica-disk", unit: "MB"}
	gatewayDisk         = &measure{name: "gateway-disk", unit: "MB", baselineIndex: filledTenthIndex}
	archiveDisk         = &measure{name: "archive-disk", unit: "MB", baselineIndex: filledTenthIndex}
	checkpointDisk      = &measure{name: "checkpoint-disk", unit: "MB", baselineIndex: filledTenthIndex}
	replicaFiles        = &measure{name: "replica-open-files", unit: "files", tolerance: 10}
	gatewayFiles        = &measure{name: "gateway-open-files", unit: "files", tolerance: 10}
	restartTime         = &measure{name: "replica-restart", unit: "s", tolerance: 0.5}
	rejoinTime          = &measure{name: "empty-disk-rejoin", unit: "s", tolerance: 0.5}
	historyTime         = &measure{name: "empty-disk-backfill", unit: "s", tolerance: 5}
	takeoverTime        = &measure{name: "gateway-takeover", unit: "s", tolerance: 0.25}
	gatewayRestartTime  = &measure{name: "gateway-restart", unit: "s", tolerance: 0.5}
	rebuildTime         = &measure{name: "outbox-rebuild", unit: "s", isRare: true}
	allGatewaysLostTime = &measure{name: "all-gateways-lost", unit: "s", isRare: true}

	measures = []*measure{
		throughput, tenthLatency, intervalLatency, replicaMemory, gatewayMemory, replicaDisk, gatewayDisk, archiveDisk, replicaFiles,
		gatewayFiles, restartTime, rejoinTime, historyTime, takeoverTime, gatewayRestartTime, rebuildTime, allGatewaysLostTime, checkpointDisk,
	}
)

// The verdicts of a Trend.
const (
	VerdictFlat        = "flat"
	VerdictWorse       = "WORSE"
	VerdictNotCompared = "not compared"
)

// Trend is one measure over a run.
type Trend struct {
	// Plot has the measure's name as its title, its unit as its y label, and a line for each process.
	Plot report.Plot `json:"plot"`
	// Tenths holds the highest median of any line in each tenth of the run, or nil without a point.
	Tenths        [tenthCount]*float64 `json:"tenths"`
	BaselineIndex int                  `json:"baseline_index"`
	Verdict       string               `json:"verdict"`
}

func newTrend(m *measure, lines []report.Line, duration time.Duration) Trend {
	trend := Trend{Plot: report.Plot{Title: m.name, XLabel: "minutes", YLabel: m.unit, Lines: lines}, BaselineIndex: m.baselineIndex, Verdict: VerdictFlat}
	for _, line := range lines {
		var tenths [tenthCount][]float64
		for _, point := range line.Points {
			index := min(int(point[0]/duration.Minutes()*tenthCount), tenthCount-1)
			tenths[index] = append(tenths[index], point[1])
		}
		for index, values := range tenths {
			if slices.Sort(values); len(values) > 0 && (trend.Tenths[index] == nil || values[len(values)/2] > *trend.Tenths[index]) {
				trend.Tenths[index] = &values[len(values)/2]
			}
		}
	}
	switch baseline, last := trend.Tenths[m.baselineIndex], trend.Tenths[tenthCount-1]; {
	case m.isRare || baseline == nil || last == nil:
		trend.Verdict = VerdictNotCompared
	case m == throughput && *last < *baseline*minThroughputRatio, m != throughput && *last > *baseline*maxGrowth+m.tolerance:
		trend.Verdict = VerdictWorse
	}
	return trend
}
