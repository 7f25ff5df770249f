package statesync

import (
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// maxSaveDuration bounds the pauses of one checkpoint.
const maxSaveDuration = 3 * time.Second

// pacedWriter spreads the chunks of a checkpoint over time. Every replica checkpoints at the same block,
// and a burst of writes would delay the fsyncs that votes wait for; see journal/checkpoint-interval.md.
type pacedWriter struct {
	Config
	duration      time.Duration
	expectedBytes int
	writtenBytes  int
	isUrgent      atomic.Bool
}

// newPacedWriter plans to write expectedBytes in duration.
func newPacedWriter(config Config, duration time.Duration, expectedBytes int) *pacedWriter {
	return &pacedWriter{Config: config, duration: duration, expectedBytes: max(expectedBytes, 1)}
}

// endPacing may be called during a write.
func (w *pacedWriter) endPacing() { w.isUrgent.Store(true) }

// HasChunk implements execution.ChunkWriter.
func (w *pacedWriter) HasChunk(hash protocol.Hash) bool { return w.Store.Snapshots().HasChunk(hash) }

// WriteChunk implements execution.ChunkWriter.
func (w *pacedWriter) WriteChunk(ref protocol.ChunkRef, data []byte) error {
	if w.writtenBytes < 2*w.expectedBytes && !w.isUrgent.Load() {
		// The hash varies the pause by replica, so that replicas on one disk do not write in step.
		jitter := 0.5 + float64(ref.Hash[int(w.Peers.Self())%len(ref.Hash)])/256
		share := min(float64(len(data))/float64(w.expectedBytes), 1.0/32)
		w.Runtime.Sleep(time.Duration(float64(w.duration) * share * jitter))
	}
	w.writtenBytes += len(data)
	return w.Store.Snapshots().WriteChunk(ref, data)
}
