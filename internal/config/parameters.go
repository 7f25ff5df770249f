package config

import (
	"cmp"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Protocol is the [protocol] table: the timing that all replicas share. See protocol.Parameters.
type Protocol struct {
	BaseTimeout    Duration `toml:"base_timeout"`
	StatusInterval Duration `toml:"status_interval"`
	LaneWeight     uint32   `toml:"lane_weight"`
}

// applyDefaults replaces each zero with its default. The base timeout keeps its ratio to the status interval.
func (p Protocol) applyDefaults(replicaCount int) Protocol {
	defaults := protocol.NewDefaultParameters(replicaCount)
	statusInterval := cmp.Or(p.StatusInterval.Duration, defaults.StatusInterval)
	return Protocol{
		BaseTimeout:    Duration{cmp.Or(p.BaseTimeout.Duration, defaults.BaseTimeout/defaults.StatusInterval*statusInterval)},
		StatusInterval: Duration{statusInterval},
		LaneWeight:     cmp.Or(p.LaneWeight, defaults.LaneWeight),
	}
}

// GetParameters returns the shared parameters of the first epoch. A format 1 file has no timing, and keeps the
// defaults with which every release has read it.
func (c *Cluster) GetParameters() protocol.Parameters {
	timing := c.Protocol
	if c.FormatVersion == 1 {
		timing.StatusInterval.Duration = max(100*time.Millisecond, time.Duration(len(c.Replicas))*2*time.Millisecond)
		timing = timing.applyDefaults(len(c.Replicas))
	}
	return protocol.Parameters{
		CheckpointBytes: c.Checkpoint.IntervalBytes, CheckpointBlocks: c.Checkpoint.IntervalBlocks,
		BaseTimeout: timing.BaseTimeout.Duration, StatusInterval: timing.StatusInterval.Duration, LaneWeight: timing.LaneWeight,
	}
}

// Duration is written as text such as "500ms".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	return (&durationField{&d.Duration}).UnmarshalText(text)
}
