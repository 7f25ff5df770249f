package statesync

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// maxSaveDuration bounds the pauses of one checkpoint, by which they lengthen a rejoiner's replay.
const maxSaveDuration = 3 * time.Second

// pacedWriter spreads the chunks of a checkpoint over time. Every replica checkpoints at the same block,
// and a burst of writes would delay the fsyncs that votes wait for; see journal/checkpoint-interval.md.
type pacedWriter struct {
	checkpoints   *Checkpoints
	duration      time.Duration
	expectedBytes int
	writtenBytes  int
}

// newPacedWriter plans to write expectedBytes in a third of the time since the last snapshot.
func (c *Checkpoints) newPacedWriter(expectedBytes int) *pacedWriter {
	w := &pacedWriter{checkpoints: c, duration: min((c.runtime.Now()-c.capturedAt)/3, maxSaveDuration), expectedBytes: max(expectedBytes, 1)}
	c.capturedAt = c.runtime.Now()
	c.isUrgent.Store(false)
	return w
}

// HasChunk implements execution.ChunkWriter.
func (w *pacedWriter) HasChunk(hash protocol.Hash) bool { return w.checkpoints.store.HasChunk(hash) }

// WriteChunk implements execution.ChunkWriter.
func (w *pacedWriter) WriteChunk(hash protocol.Hash, data []byte) error {
	w.waitForTurn(hash, len(data))
	return w.checkpoints.store.WriteChunk(hash, data)
}

// writeBackChunks sends chunks that a transfer has buffered to the device.
func (w *pacedWriter) writeBackChunks(chunks []protocol.ChunkRef) error {
	for _, chunk := range chunks {
		w.waitForTurn(chunk.Hash, int(chunk.Size))
		if err := w.checkpoints.store.WriteBackChunk(chunk.Hash); err != nil {
			return err
		}
	}
	return nil
}

func (w *pacedWriter) waitForTurn(hash protocol.Hash, size int) {
	if w.writtenBytes < 2*w.expectedBytes && !w.checkpoints.isUrgent.Load() {
		// The hash varies the pause by replica, so that replicas on one disk do not write in step.
		jitter := 0.5 + float64(hash[int(w.checkpoints.peers.Self())%len(hash)])/256
		share := min(float64(size)/float64(w.expectedBytes), 1.0/32)
		w.checkpoints.runtime.Sleep(time.Duration(float64(w.duration) * share * jitter))
	}
	w.writtenBytes += size
}
