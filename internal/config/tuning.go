package config

import (
	"fmt"
	"strings"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tuning"
)

// tuningTable is the [tuning] table of settings.toml. Its fields point into an tuning.Tuning, so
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
func (r *RemovedTuning) ignoreRemovedKeys(policies *tuning.Tuning, parameters protocol.Parameters) (warning string) {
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
		policies.BatchInterval = min(policies.BatchInterval, parameters.BaseTimeout/2)
		policies.BlockInterval = min(policies.BlockInterval, parameters.BaseTimeout/2)
	}
	if len(notes) == 0 {
		return ""
	}
	return "remove the ignored keys from [tuning] of " + SettingsFileName + ": " + strings.Join(notes, "; ")
}

func newTuningTable(policies *tuning.Tuning) tuningTable {
	return tuningTable{
		BatchInterval:          durationField{&policies.BatchInterval},
		BlockInterval:          durationField{&policies.BlockInterval},
		PacingPercent:          &policies.PacingPercent,
		PipelineDepth:          &policies.PipelineDepth,
		BroadcastRoundTrip:     durationField{&policies.BroadcastRoundTrip},
		CertificateGroupSize:   &policies.CertificateGroupSize,
		DirectBytesPerSecond:   &policies.DirectBytesPerSecond,
		VerifyAllBatches:       &policies.VerifyAllBatches,
		BackfillBytesPerSecond: &policies.BackfillBytesPerSecond,
		ScrubBytesPerSecond:    &policies.ScrubBytesPerSecond,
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

func validateTuning(policies *tuning.Tuning, parameters protocol.Parameters) error {
	switch {
	case max(policies.BatchInterval, policies.BlockInterval) > parameters.BaseTimeout/2:
		return fmt.Errorf("tuning.batch_interval is %s and tuning.block_interval is %s, expected at most half the cluster's base timeout %s",
			policies.BatchInterval, policies.BlockInterval, parameters.BaseTimeout)
	case policies.PacingPercent < 0 || policies.PacingPercent > 200:
		return fmt.Errorf("tuning.pacing_percent is %d, expected 0 to 200", policies.PacingPercent)
	case policies.PipelineDepth < 1 || policies.PipelineDepth > tuning.MaxPipelineDepth:
		return fmt.Errorf("tuning.pipeline_depth is %d, expected 1 to %d", policies.PipelineDepth, tuning.MaxPipelineDepth)
	case policies.CertificateGroupSize < 0 || policies.CertificateGroupSize > protocol.MaxRelayReceivers:
		return fmt.Errorf("tuning.certificate_group_size is %d, expected 0 to %d", policies.CertificateGroupSize, protocol.MaxRelayReceivers)
	case policies.BackfillBytesPerSecond < 1:
		return fmt.Errorf("tuning.backfill_bytes_per_second is %d, expected at least 1", policies.BackfillBytesPerSecond)
	case policies.ScrubBytesPerSecond < 0:
		return fmt.Errorf("tuning.scrub_bytes_per_second is %d, expected at least 0", policies.ScrubBytesPerSecond)
	}
	return nil
}
