// Package tuning defines the policies of a replica. It is outside the core, so that a client which reads a
// replica's settings imports nothing of the core.
package tuning

import (
	"math"
	"time"
)

// Tuning holds the policies of one replica. None of them affects safety.
type Tuning struct {
	// BatchInterval is the least time between two partly filled batches of this origin.
	BatchInterval time.Duration
	// BlockInterval is the least time between two partly filled blocks.
	BlockInterval time.Duration
	// CertificateGroupSize is the number of voters that get the leader's certificates through one relay, at most
	// protocol.MaxRelayReceivers, or 0 for no relays. RelayedBlockInterval caps BlockInterval while they are in use.
	// Relays spare the leader's uplink two thirds of its traffic. Up to 64 replicas they are off, because a faulty relay
	// delays commits; turn them on for thin links within one site. See journal/certificate-routing.md.
	CertificateGroupSize int
	RelayedBlockInterval time.Duration
	// PacingPercent lengthens the block interval to this share of the time that commits spend in queues, and of the cost of
	// the origins in a block. 0 fixes it, which loses throughput once the CPUs are busy; see journal/pacing.md.
	PacingPercent int
	// PipelineDepth is the number of blocks that a leader keeps in flight, at most MaxPipelineDepth.
	PipelineDepth int
	// BroadcastVotes always sends votes to every replica instead of the leader alone. That saves a round
	// trip per block, but is off because on a fast network the extra messages cost more; turn it on only
	// for comparison. See journal/vote-routing.md.
	BroadcastVotes bool
	// BroadcastRoundTrip is the base round trip from which votes are broadcast anyway.
	BroadcastRoundTrip time.Duration
	// ProposeEagerly proposes a batch without waiting for a quorum to acknowledge it, unless peers had to
	// fetch its origin's batches recently; see journal/eager-proposals.md.
	ProposeEagerly bool
	// DirectBytesPerSecond is the part of the uplink that an origin uses for its own batches beyond its equal
	// share, before it turns to relays. A higher value can save a few milliseconds between unequal sites; see
	// journal/dissemination.md.
	DirectBytesPerSecond int
	// VerifyAllBatches checks the signatures of batches for which this replica is not a verifier. That
	// keeps it from ever voting for a forged request. It is off because it checks half as
	// many signatures again and safety does not need it; turn it on if policy demands a local check of
	// every request. See journal/signature-subset.md.
	VerifyAllBatches bool
	// BackfillBytesPerSecond is the rate at which skipped history is fetched.
	BackfillBytesPerSecond int
	// ScrubBytesPerSecond is the rate at which stored history is checked for damage; 0 disables it.
	ScrubBytesPerSecond int
	// FreezeViewTimers disables every timeout that leads to a SUSPECT. Tests use it to show that
	// convergence needs only message exchange. Never turn it on in production: a silent leader would keep
	// its view. See journal/simulator-findings.md.
	FreezeViewTimers bool
}

// MaxPipelineDepth bounds Tuning.PipelineDepth.
const MaxPipelineDepth = 32

// certificateInterval, times the square of the cluster size, keeps the leader's certificates within a
// third of a 1 Gbit/s link: each block sends two, of about 44 bytes per replica, to every replica.
const certificateInterval = 2500 * time.Nanosecond

// NewDefaultTuning returns the defaults for a cluster of replicaCount replicas.
func NewDefaultTuning(replicaCount int) Tuning {
	size := time.Duration(replicaCount)
	blockInterval, relayedInterval, groupSize := size*160*time.Microsecond, time.Duration(math.MaxInt64), 0
	if size*size*certificateInterval > blockInterval {
		relayedInterval, groupSize = blockInterval, int(math.Sqrt(float64(replicaCount)))
	}
	return Tuning{
		BatchInterval:          size * 120 * time.Microsecond,
		BlockInterval:          max(blockInterval, size*size*certificateInterval),
		CertificateGroupSize:   groupSize,
		RelayedBlockInterval:   relayedInterval,
		PacingPercent:          50,
		BroadcastRoundTrip:     max(2*time.Millisecond, size*100*time.Microsecond),
		ProposeEagerly:         true,
		DirectBytesPerSecond:   256 << 10,
		PipelineDepth:          16,
		BackfillBytesPerSecond: 28 << 20,
		ScrubBytesPerSecond:    16 << 20,
	}
}
