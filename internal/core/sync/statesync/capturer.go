package statesync

import (
	"runtime"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/commit"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// maxCopiedSize is the size up to which a state without incremental snapshots is copied at each capture, so
	// that several captures can be alive.
	maxCopiedSize = 16 << 20
	// urgentWorkerCount cores hash a capture that a rejoiner waits for.
	urgentWorkerCount = 4
)

// snapshot is a state that this replica can read.
type snapshot struct {
	manifest   *protocol.Manifest
	checkpoint protocol.Checkpoint
	// capture is nil if the chunks are in the store.
	capture *execution.Capture
	// offeredUntil is until when a transient checkpoint is kept without a pin.
	offeredUntil time.Duration
}

type capturePurpose uint8

const (
	forSaving capturePurpose = iota
	forServing
	forTransfer
)

// capturer captures and hashes the state, and knows what the application's snapshots allow.
type capturer struct {
	Config
	// stateSize and isIncremental describe the latest snapshot.
	stateSize     uint64
	isIncremental bool
	// oldestBase is the sequence since which the application has executed every block.
	oldestBase protocol.Sequence
	// isExclusive is set while a capture for saving excludes other captures and restores.
	isExclusive bool
}

func (c *capturer) setBase(manifest *protocol.Manifest) {
	c.oldestBase = manifest.Block.Sequence
	c.describeState(manifest)
}

func (c *capturer) describeState(manifest *protocol.Manifest) {
	c.stateSize = protocol.SumChunkSizes(manifest.Chunks)
	c.isIncremental = hasTrackedChunks(manifest)
}

func hasTrackedChunks(manifest *protocol.Manifest) bool {
	return slices.ContainsFunc(manifest.Chunks, func(ref protocol.ChunkRef) bool { return ref.IsTracked })
}

// areCapturesShared reports whether several captures can be alive at a modest cost.
func (c *capturer) areCapturesShared() bool { return c.isIncremental || c.stateSize <= maxCopiedSize }

// captureState calls done with the state after the tip, or with nil if the application failed. The caller has
// checked isExclusive.
func (c *capturer) captureState(purpose capturePurpose, done func(*snapshot)) {
	isExclusive := purpose == forSaving && !c.areCapturesShared()
	c.isExclusive = isExclusive
	workerCount := [...]int{forSaving: 1, forServing: urgentWorkerCount, forTransfer: runtime.GOMAXPROCS(0)}[purpose]
	s := &snapshot{}
	var err error
	c.Pipeline.RunTask(func(machine *commit.Machine) {
		if s.manifest, s.capture = machine.NewManifest(), machine.Executor().Capture(); !isExclusive {
			s.capture.Detach()
		}
	}, func() {
		c.Runtime.Submit(environment.QueueHash, func() {
			s.manifest.Chunks, err = s.capture.Hash(execution.HashOptions{WorkerCount: workerCount, SkipsUnchangedSegments: purpose != forSaving})
			s.checkpoint = s.manifest.Checkpoint()
		}, func() {
			if err != nil {
				// The executor reports the failure. A restart would replay to the same state and fail again.
				c.Runtime.Mark("checkpoint_failed_in_application")
				c.Runtime.Submit(environment.QueueHash, s.capture.Release, func() { done(nil) })
				return
			}
			c.describeState(s.manifest)
			done(s)
		})
	})
}

// finishSaving is called once a capture for saving has been released.
func (c *capturer) finishSaving() { c.isExclusive = false }

func (c *capturer) releaseCapture(capture *execution.Capture) {
	c.Runtime.Submit(environment.QueueHash, capture.Release, func() {})
}
