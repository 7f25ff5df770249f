package config

import (
	"fmt"
	"strings"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// tuningTable is the [tuning] table of settings.toml. Its fields point into an environment.Tuning, so
// decoding changes only the keys that are present.
type tuningTable struct {
	RemovedTuning
	BatchInterval          durationField `toml:"batch_interval"`
	BlockInterval          durationField `toml:"block_interval"`
	PacingPercent          *int          `toml:"pacing_percent"`
	PipelineDepth          *int          `toml:"pipeline_depth"`
	BroadcastRoundTrip     durationField `toml:"broadcast_round_trip"`
	CertificateGroupSize   *int          `toml:"certificate_group_size"`
	DirectBytesPerSecond   *int          `toml:"direct_bytes_per_second"`
	VerifyAllBatches       *bool         `toml:"verify_all_batches"`
	BackfillBytesPerSecond *int          `toml:"backfill_bytes_per_second"`
	ScrubBytesPerSecond    *int          `toml:"scrub_bytes_per_second"`
}

// RemovedTuning holds the keys that [tuning] had in format 1 clusters. It is exported for the TOML decoder.
type RemovedTuning struct {
	BaseTimeout      any `toml:"base_timeout"`
	StatusInterval   any `toml:"status_interval"`
	LaneWeight       any `toml:"lane_weight"`
	BroadcastVotes   any `toml:"broadcast_votes"`
	ProposeEagerly   any `toml:"propose_eagerly"`
	FreezeViewTimers any `toml:"freeze_view_timers"`
}

// ignoreRemovedKeys returns a warning if any key is present. It shortens intervals that were valid only
// with the file's own base timeout.
func (r *RemovedTuning) ignoreRemovedKeys(tuning *environment.Tuning, parameters protocol.Parameters) (warning string) {
	const shared = "is shared by all replicas, in [protocol] of " + ClusterFileName + ", and is "
	var notes []string
	for _, key := range []struct {
		value any
		note  string
	}{
		{r.BaseTimeout, fmt.Sprint("base_timeout ", shared, parameters.BaseTimeout, ", and no batch or block interval exceeds half of it")},
		{r.StatusInterval, fmt.Sprint("status_interval ", shared, parameters.StatusInterval)},
		{r.LaneWeight, fmt.Sprint("lane_weight ", shared, parameters.LaneWeight)},
		{r.BroadcastVotes, "broadcast_votes is replaced by broadcast_round_trip"},
		{r.ProposeEagerly, "propose_eagerly is always on"},
		{r.FreezeViewTimers, "freeze_view_timers is always off"},
	} {
		if key.value != nil {
			notes = append(notes, key.note)
		}
	}
	if r.BaseTimeout != nil {
		tuning.BatchInterval = min(tuning.BatchInterval, parameters.BaseTimeout/2)
		tuning.BlockInterval = min(tuning.BlockInterval, parameters.BaseTimeout/2)
	}
	if len(notes) == 0 {
		return ""
	}
	return "remove the ignored keys from [tuning] of " + SettingsFileName + ": " + strings.Join(notes, "; ")
}

func newTuningTable(tuning *environment.Tuning) tuningTable {
	return tuningTable{
		BatchInterval:          durationField{&tuning.BatchInterval},
		BlockInterval:          durationField{&tuning.BlockInterval},
		PacingPercent:          &tuning.PacingPercent,
		PipelineDepth:          &tuning.PipelineDepth,
		BroadcastRoundTrip:     durationField{&tuning.BroadcastRoundTrip},
		CertificateGroupSize:   &tuning.CertificateGroupSize,
		DirectBytesPerSecond:   &tuning.DirectBytesPerSecond,
		VerifyAllBatches:       &tuning.VerifyAllBatches,
		BackfillBytesPerSecond: &tuning.BackfillBytesPerSecond,
		ScrubBytesPerSecond:    &tuning.ScrubBytesPerSecond,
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

func validateTuning(tuning *environment.Tuning, parameters protocol.Parameters) error {
	switch {
	case max(tuning.BatchInterval, tuning.BlockInterval) > parameters.BaseTimeout/2:
		return fmt.Errorf("tuning.batch_interval is %s and tuning.block_interval is %s, expected at most half the cluster's base timeout %s",
			tuning.BatchInterval, tuning.BlockInterval, parameters.BaseTimeout)
	case tuning.PacingPercent < 0 || tuning.PacingPercent > 200:
		return fmt.Errorf("tuning.pacing_percent is %d, expected 0 to 200", tuning.PacingPercent)
	case tuning.PipelineDepth < 1 || tuning.PipelineDepth > environment.MaxPipelineDepth:
		return fmt.Errorf("tuning.pipeline_depth is %d, expected 1 to %d", tuning.PipelineDepth, environment.MaxPipelineDepth)
	case tuning.CertificateGroupSize < 0 || tuning.CertificateGroupSize > protocol.MaxRelayReceivers:
		return fmt.Errorf("tuning.certificate_group_size is %d, expected 0 to %d", tuning.CertificateGroupSize, protocol.MaxRelayReceivers)
	case tuning.BackfillBytesPerSecond < 1:
		return fmt.Errorf("tuning.backfill_bytes_per_second is %d, expected at least 1", tuning.BackfillBytesPerSecond)
	case tuning.ScrubBytesPerSecond < 0:
		return fmt.Errorf("tuning.scrub_bytes_per_second is %d, expected at least 0", tuning.ScrubBytesPerSecond)
	}
	return nil
}
