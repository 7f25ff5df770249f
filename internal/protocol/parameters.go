package protocol

import (
	"fmt"
	"time"
)

// Parameters are the values that all replicas of an epoch must share.
type Parameters struct {
	// A checkpoint follows each block that crosses a multiple of either interval.
	CheckpointBytes  uint64
	CheckpointBlocks uint64
	// BaseTimeout is the view timeout on a fast network before any growth.
	BaseTimeout time.Duration
	// StatusInterval is the period of heartbeats and retransmission.
	StatusInterval time.Duration
	// LaneWeight bounds the weight of an origin's unordered batches on a fast network. Receivers keep twice
	// as much.
	LaneWeight uint32
}

// TicksPerStatus is StatusInterval divided by TickInterval.
const TicksPerStatus = 5

const (
	minStatusInterval = 10 * time.Millisecond
	maxBaseTimeout    = time.Minute
	maxLaneWeight     = 64 << 20
)

// NewDefaultParameters returns the defaults for voterCount voters. The timers are the same up to 100 voters, because
// each of f consecutive faulty leaders costs a timeout. Beyond that, the statuses of all peers and the copies of one
// NEW-VIEW need more time. See journal/view-timeout-backoff.md.
func NewDefaultParameters(voterCount int) Parameters {
	statusInterval := 100*time.Millisecond + time.Duration(max(voterCount-100, 0))*2*time.Millisecond
	return Parameters{
		CheckpointBytes: 32 << 20, CheckpointBlocks: 4096,
		BaseTimeout: 5 * statusInterval, StatusInterval: statusInterval,
		LaneWeight: uint32(max(1<<20, (32<<20)/max(voterCount, 8))),
	}
}

// Code implements Codable.
func (p *Parameters) Code(c *Codec) {
	Uint64(c, &p.CheckpointBytes)
	Uint64(c, &p.CheckpointBlocks)
	Uint64(c, &p.BaseTimeout)
	Uint64(c, &p.StatusInterval)
	Uint32(c, &p.LaneWeight)
}

// TickInterval returns the period at which deadlines are checked.
func (p *Parameters) TickInterval() time.Duration { return p.StatusInterval / TicksPerStatus }

// Validate checks that a cluster can run with the parameters.
func (p *Parameters) Validate() error {
	switch {
	case p.CheckpointBytes == 0 || p.CheckpointBlocks == 0:
		return fmt.Errorf("checkpoint intervals are %d bytes and %d blocks, expected positive values", p.CheckpointBytes, p.CheckpointBlocks)
	case p.StatusInterval < minStatusInterval:
		return fmt.Errorf("status_interval is %s, expected at least %s", p.StatusInterval, minStatusInterval)
	case p.BaseTimeout/2 < p.StatusInterval || p.BaseTimeout > maxBaseTimeout:
		return fmt.Errorf("base_timeout is %s, expected at least twice status_interval %s and at most %s", p.BaseTimeout, p.StatusInterval, maxBaseTimeout)
	case p.LaneWeight < MaxBatchWeight || p.LaneWeight > maxLaneWeight:
		return fmt.Errorf("lane_weight is %d, expected %d to %d", p.LaneWeight, MaxBatchWeight, maxLaneWeight)
	}
	return nil
}
