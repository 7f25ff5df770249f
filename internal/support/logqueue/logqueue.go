// Package logqueue decouples a process from the destination of its log. A full pipe or a hung file system then costs
// log records, and never blocks the code that logs.
package logqueue

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mirova.example/viewsync/internal/support/health"
)

const (
	// capacity is the number of records that may wait for the destination.
	capacity = 4096
	// stallDelay is the duration of one write from which the problem log_output_stalled holds.
	stallDelay = 3 * time.Second
	// FlushTimeout bounds how long a stopping process waits for the destination.
	FlushTimeout = time.Second
)

// Queue passes log records to a handler, in order, on its own goroutine. It drops and counts the records that
// arrive while it is full. Records are formatted later, so a caller must not modify a value that it has logged.
type Queue struct {
	destination slog.Handler
	entries     chan entry
	// droppedCount is the total, of which the log has yet to report unreportedCount.
	droppedCount, unreportedCount atomic.Uint64
	stall                         atomic.Pointer[health.Condition]
	closing, closed               chan struct{}
}

// entry is a record with the destination's handler that has the record's attributes and groups.
type entry struct {
	handler slog.Handler
	record  slog.Record
}

// New starts a queue that writes to destination until Close.
func New(destination slog.Handler) *Queue {
	q := &Queue{
		destination: destination,
		entries:     make(chan entry, capacity),
		closing:     make(chan struct{}),
		closed:      make(chan struct{}),
	}
	go q.writeEntries()
	return q
}

// NewLogger returns a logger that never waits for the destination.
func (q *Queue) NewLogger() *slog.Logger {
	return slog.New(queueHandler{Handler: q.destination, queue: q})
}

// RegisterHealth makes registry, which replaces any earlier one, report a stalled destination and the dropped records.
func (q *Queue) RegisterHealth(registry *health.Registry) {
	q.stall.Store(registry.Register("log_output_stalled", health.Warning, stallDelay))
	options := prometheus.CounterOpts{
		Name: "viewsync_log_dropped_records_total",
		Help: "Log records that were dropped because their destination was too slow.",
	}
	registry.Metrics.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(q.droppedCount.Load()) }))
}

// Close writes the queued records, but waits for at most FlushTimeout.
func (q *Queue) Close() {
	close(q.closing)
	select {
	case <-q.closed:
	case <-time.After(FlushTimeout):
	}
}

func (q *Queue) writeEntries() {
	defer close(q.closed)
	for {
		select {
		case next := <-q.entries:
			q.writeEntry(next)
		case <-q.closing:
			for len(q.entries) > 0 {
				q.writeEntry(<-q.entries)
			}
			return
		}
	}
}

// writeEntry ignores the errors of the destination, as slog.Logger does.
func (q *Queue) writeEntry(next entry) {
	if stall := q.stall.Load(); stall != nil {
		finish := stall.TrackOperation("a write of the log output")
		defer finish()
	}
	_ = next.handler.Handle(context.Background(), next.record)

	// The report waits for an empty queue, so that it follows the records from before the gap.
	if len(q.entries) > 0 {
		return
	}
	count := q.unreportedCount.Swap(0)
	if count > 0 {
		slog.New(q.destination).Warn("dropped log records because their destination was too slow", "record_count", count)
	}
}

// queueHandler implements slog.Handler. The embedded handler is the destination's.
type queueHandler struct {
	slog.Handler
	queue *Queue
}

func (h queueHandler) Handle(_ context.Context, record slog.Record) error {
	select {
	case h.queue.entries <- entry{handler: h.Handler, record: record.Clone()}:
	default:
		h.queue.droppedCount.Add(1)
		h.queue.unreportedCount.Add(1)
	}
	return nil
}

func (h queueHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return queueHandler{Handler: h.Handler.WithAttrs(attributes), queue: h.queue}
}

func (h queueHandler) WithGroup(name string) slog.Handler {
	return queueHandler{Handler: h.Handler.WithGroup(name), queue: h.queue}
}
