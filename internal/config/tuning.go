package config

import (
	"fmt"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// tuningTable is the [tuning] table of settings.toml. Its fields point into an environment.Tuning, so
// decoding changes only the keys that are present.
type tuningTable struct {
	BaseTimeout            durationField `toml:"base_timeout"`
	StatusInterval         durationField `toml:"status_interval"`
	BatchInterval          durationField `toml:"batch_interval"`
	BlockInterval          durationField `toml:"block_interval"`
	PacingPercent          *int          `toml:"pacing_percent"`
	PipelineDepth          *int          `toml:"pipeline_depth"`
	LaneWeight             *int          `toml:"lane_weight"`
	BroadcastVotes         *bool         `toml:"broadcast_votes"`
	BroadcastRoundTrip     durationField `toml:"broadcast_round_trip"`
	ProposeEagerly         *bool         `toml:"propose_eagerly"`
	VerifyAllBatches       *bool         `toml:"verify_all_batches"`
	BackfillBytesPerSecond *int          `toml:"backfill_bytes_per_second"`
	ScrubBytesPerSecond    *int          `toml:"scrub_bytes_per_second"`
	FreezeViewTimers       *bool         `toml:"freeze_view_timers"`
}

func newTuningTable(tuning *environment.Tuning) tuningTable {
	return tuningTable{
		BaseTimeout:            durationField{&tuning.BaseTimeout},
		StatusInterval:         durationField{&tuning.StatusInterval},
		BatchInterval:          durationField{&tuning.BatchInterval},
		BlockInterval:          durationField{&tuning.BlockInterval},
		PacingPercent:          &tuning.PacingPercent,
		PipelineDepth:          &tuning.PipelineDepth,
		LaneWeight:             &tuning.LaneWeight,
		BroadcastVotes:         &tuning.BroadcastVotes,
		BroadcastRoundTrip:     durationField{&tuning.BroadcastRoundTrip},
		ProposeEagerly:         &tuning.ProposeEagerly,
		VerifyAllBatches:       &tuning.VerifyAllBatches,
		BackfillBytesPerSecond: &tuning.BackfillBytesPerSecond,
		ScrubBytesPerSecond:    &tuning.ScrubBytesPerSecond,
		FreezeViewTimers:       &tuning.FreezeViewTimers,
	}
}

// durationField decodes text such as "500ms".
type durationField struct {
	target *time.Duration
}

func (f *durationField) UnmarshalText(text []byte) error {
	value, err := time.ParseDuration(string(text))
	if err != nil || value < 0 {
		return fmt.Errorf("duration is %.40q, expected a value such as \"500ms\"", text)
	}
	*f.target = value
	return nil
}

func validateTuning(tuning *environment.Tuning) error {
	const minStatusInterval = 10 * time.Millisecond
	switch {
	case tuning.StatusInterval < minStatusInterval:
		return fmt.Errorf("tuning.status_interval is %s, expected at least %s", tuning.StatusInterval, minStatusInterval)
	case tuning.BaseTimeout/2 < max(tuning.StatusInterval, tuning.BatchInterval, tuning.BlockInterval):
		return fmt.Errorf("tuning.base_timeout is %s, expected at least twice each of status_interval %s, batch_interval %s and block_interval %s",
			tuning.BaseTimeout, tuning.StatusInterval, tuning.BatchInterval, tuning.BlockInterval)
	case tuning.PacingPercent < 0 || tuning.PacingPercent > 200:
		return fmt.Errorf("tuning.pacing_percent is %d, expected 0 to 200", tuning.PacingPercent)
	case tuning.PipelineDepth < 1 || tuning.PipelineDepth > environment.MaxPipelineDepth:
		return fmt.Errorf("tuning.pipeline_depth is %d, expected 1 to %d", tuning.PipelineDepth, environment.MaxPipelineDepth)
	case tuning.LaneWeight < protocol.MaxBatchWeight:
		return fmt.Errorf("tuning.lane_weight is %d, expected at least %d", tuning.LaneWeight, protocol.MaxBatchWeight)
	case tuning.BackfillBytesPerSecond < 1:
		return fmt.Errorf("tuning.backfill_bytes_per_second is %d, expected at least 1", tuning.BackfillBytesPerSecond)
	case tuning.ScrubBytesPerSecond < 0:
		return fmt.Errorf("tuning.scrub_bytes_per_second is %d, expected at least 0", tuning.ScrubBytesPerSecond)
	}
	return nil
}
