package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	resultFileVersion = 1
	// Histograms hold microseconds with three significant digits.
	maxLatency       = 24 * time.Hour
	significantCount = 3
)

// Counts are numbers of instructions. Saved includes those that the ledger rejects, and Wrong is the
// part of Saved with an unexpected answer. After a run, Offered is Saved + Refused + Unknown.
type Counts struct {
	Offered int64 `json:"offered"`
	Saved   int64 `json:"saved"`
	Wrong   int64 `json:"wrong"`
	Refused int64 `json:"refused"`
	Unknown int64 `json:"unknown"`
	// Repeated is the part of Saved that a gateway had already saved for an earlier request.
	Repeated int64 `json:"repeated"`
	// The remaining fields are parts of Saved under the instant load. Payees have left Undecided of Reserved to expire, as
	// planned. TimedOut counts the other payments that have expired or met the limit of reservations.
	Reserved  int64 `json:"reserved,omitempty"`
	Undecided int64 `json:"undecided,omitempty"`
	TimedOut  int64 `json:"timed_out,omitempty"`
}

func (c *Counts) addCounts(other Counts) {
	c.Offered += other.Offered
	c.Saved += other.Saved
	c.Wrong += other.Wrong
	c.Refused += other.Refused
	c.Unknown += other.Unknown
	c.Repeated += other.Repeated
	c.Reserved += other.Reserved
	c.Undecided += other.Undecided
	c.TimedOut += other.TimedOut
}

// Latencies are the times from due to saved. They omit each request with a payment that counts as Undecided.
type Latencies struct {
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

// Retries counts the recovery actions of the sessions.
type Retries struct {
	OriginFailures   int `json:"origin_failures"`
	OverloadRefusals int `json:"overload_refusals"`
	ResentRequests   int `json:"resent_requests"`
	Widenings        int `json:"subscription_widenings"`
}

func (r *Retries) add(other Retries) {
	r.OriginFailures += other.OriginFailures
	r.OverloadRefusals += other.OverloadRefusals
	r.ResentRequests += other.ResentRequests
	r.Widenings += other.Widenings
}

// Result is the outcome of a run.
type Result struct {
	Counts
	// SavedPerSecond is Saved over ElapsedSeconds, which lasts until the last save.
	SavedPerSecond int64 `json:"saved_per_second"`
	Latencies
	// BusiestMember covers the instructions of the member that sends the most.
	BusiestMember Latencies `json:"busiest_member"`
	// LongestGapMs is the longest time with requests pending and nothing saved, in any one shard.
	LongestGapMs   float64 `json:"longest_gap_ms"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	Retries

	latencies        *hdrhistogram.Histogram
	busiestLatencies *hdrhistogram.Histogram
	phaseHistograms  [][][2]int64
	shards           []int
	shardCount       int
}

// Err reports wrong or missing answers. A refusal is an answer.
func (r *Result) Err() error {
	if r.Wrong > 0 || r.Unknown > 0 {
		return fmt.Errorf("of %d instructions, %d got a wrong answer and %d got no answer", r.Offered, r.Wrong, r.Unknown)
	}
	return nil
}

// CountSavedWithin returns the number of instructions whose latency was at most limit.
func (r *Result) CountSavedWithin(limit time.Duration) (count int64) {
	for _, bar := range listBars(r.latencies) {
		if bar[0] <= limit.Microseconds() {
			count += bar[1]
		}
	}
	return count
}

func (r *Result) computeSummary() {
	r.Latencies = summarizeLatencies(r.latencies)
	r.BusiestMember = summarizeLatencies(r.busiestLatencies)
	if r.ElapsedSeconds > 0 {
		r.SavedPerSecond = int64(math.Round(float64(r.Saved) / r.ElapsedSeconds))
	}
}

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxLatency.Microseconds(), significantCount)
}

func recordLatency(histogram *hdrhistogram.Histogram, latency time.Duration, count int64) {
	_ = histogram.RecordValues(min(max(latency, 0), maxLatency).Microseconds(), count) // The value is in range.
}

func summarizeLatencies(histogram *hdrhistogram.Histogram) Latencies {
	getPercentile := func(percentile float64) float64 { return toMilliseconds(histogram.ValueAtPercentile(percentile)) }
	return Latencies{P50Ms: getPercentile(50), P99Ms: getPercentile(99), P999Ms: getPercentile(99.9), MaxMs: toMilliseconds(histogram.Max())}
}

func toMilliseconds(microseconds int64) float64 { return math.Round(float64(microseconds)/10) / 100 }

// resultFile is a Result with what a merge needs.
type resultFile struct {
	Version int `json:"version"`
	Result
	Shards     []int `json:"shards"`
	ShardCount int   `json:"shard_count"`
	// Histogram lists pairs of a latency in microseconds and its number of instructions.
	Histogram        [][2]int64 `json:"histogram"`
	BusiestHistogram [][2]int64 `json:"busiest_histogram"`
	// PhaseHistograms has a histogram for each of Options.PhaseEnds. A merge omits it.
	PhaseHistograms [][][2]int64 `json:"phase_histograms,omitempty"`
}

func listBars(histogram *hdrhistogram.Histogram) (bars [][2]int64) {
	for _, bar := range histogram.Distribution() {
		if bar.Count > 0 {
			bars = append(bars, [2]int64{bar.From, bar.Count})
		}
	}
	return bars
}

func addBars(histogram *hdrhistogram.Histogram, bars [][2]int64) error {
	for _, bar := range bars {
		if bar[0] < 0 || bar[0] > maxLatency.Microseconds() || bar[1] < 0 {
			return errors.New("histogram has a value out of range")
		}
		recordLatency(histogram, time.Duration(bar[0])*time.Microsecond, bar[1])
	}
	return nil
}

// WriteFile saves the result with its histogram, for MergeResultFiles.
func (r *Result) WriteFile(path string) error {
	file := resultFile{
		Version: resultFileVersion, Result: *r, Shards: r.shards, ShardCount: r.shardCount,
		Histogram: listBars(r.latencies), BusiestHistogram: listBars(r.busiestLatencies), PhaseHistograms: r.phaseHistograms,
	}
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// MergeResultFiles combines the results of all shards of one run.
func MergeResultFiles(paths []string) (*Result, error) {
	merged := &Result{latencies: newHistogram(), busiestLatencies: newHistogram()}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := merged.addResultFile(data); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	for shard := range merged.shardCount {
		if !slices.Contains(merged.shards, shard) {
			return nil, fmt.Errorf("the result of shard %d/%d is missing", shard, merged.shardCount)
		}
	}
	merged.computeSummary()
	return merged, nil
}

func (r *Result) addResultFile(data []byte) error {
	var file resultFile
	if err := json.Unmarshal(data, &file); err != nil || file.Version != resultFileVersion {
		return fmt.Errorf("not a file of version %d from bench --result", resultFileVersion)
	}
	if len(r.shards) > 0 && file.ShardCount != r.shardCount {
		return fmt.Errorf("shard count is %d, expected %d as in the earlier files", file.ShardCount, r.shardCount)
	}
	for _, shard := range file.Shards {
		if slices.Contains(r.shards, shard) {
			return fmt.Errorf("shard %d is also in an earlier file", shard)
		}
	}
	if err := cmp.Or(addBars(r.latencies, file.Histogram), addBars(r.busiestLatencies, file.BusiestHistogram)); err != nil {
		return err
	}
	r.shards, r.shardCount = append(r.shards, file.Shards...), file.ShardCount
	r.addCounts(file.Counts)
	r.LongestGapMs, r.ElapsedSeconds = max(r.LongestGapMs, file.LongestGapMs), max(r.ElapsedSeconds, file.ElapsedSeconds)
	r.add(file.Retries)
	return nil
}
