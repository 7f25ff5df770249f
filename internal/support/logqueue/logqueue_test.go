package logqueue

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

// blockedWriter blocks every write until unblocked is closed.
type blockedWriter struct {
	unblocked chan struct{}
	lines     []string
}

func (w *blockedWriter) Write(line []byte) (int, error) {
	<-w.unblocked
	_, message, _ := strings.Cut(strings.TrimSpace(string(line)), "msg=")
	w.lines = append(w.lines, message)
	return len(line), nil
}

func newBlockedQueue() (*Queue, *blockedWriter) {
	writer := &blockedWriter{unblocked: make(chan struct{})}
	return New(slog.NewTextHandler(writer, nil)), writer
}

func TestFullQueueDropsAndCountsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, writer := newBlockedQueue()
		logger := queue.NewLogger().With("replica", 2).WithGroup("block")
		logger.Debug("disabled")
		logger.Info("first")
		synctest.Wait()
		for sequence := range capacity + 7 {
			logger.Info("next", "sequence", sequence)
		}
		close(writer.unblocked)
		queue.Close()

		require.Equal(t, len(writer.lines), capacity+2)
		require.Equal(t, writer.lines[0], "first replica=2")
		for sequence := range capacity {
			require.Equal(t, writer.lines[1+sequence], fmt.Sprintf("next replica=2 block.sequence=%d", sequence))
		}
		require.Equal(t, writer.lines[capacity+1], `"dropped log records because their destination was too slow" record_count=7`)
		require.Equal(t, queue.droppedCount.Load(), 7)
	})
}

func TestBlockedDestinationIsAProblemUntilItContinues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, writer := newBlockedQueue()
		registry := health.NewRegistry(queue.NewLogger())
		queue.RegisterHealth(registry)
		queue.NewLogger().Info("first")
		time.Sleep(stallDelay + time.Millisecond)
		require.Equal(t, len(registry.ListProblems()), 1)
		require.Equal(t, registry.ListProblems()[0].Name, "log_output_stalled")

		close(writer.unblocked)
		queue.Close()
		require.Equal(t, len(registry.ListProblems()), 0)
	})
}

func TestCloseTimesOutOnABlockedDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, writer := newBlockedQueue()
		defer close(writer.unblocked)
		queue.NewLogger().Info("first")
		start := time.Now()
		queue.Close()
		require.Equal(t, time.Since(start), FlushTimeout)
	})
}
