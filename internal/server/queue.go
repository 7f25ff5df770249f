package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mirova.example/viewsync/internal/core/environment"
)

var queueNames = [environment.QueueCount]string{
	environment.QueueVerify:     "verify",
	environment.QueueServe:      "serve",
	environment.QueueLog:        "log",
	environment.QueueExecute:    "execute",
	environment.QueueSnapshot:   "snapshot",
	environment.QueueHash:       "hash",
	environment.QueueBackground: "background",
}

type task struct {
	work, done func()
}

// queue holds the waiting tasks of a serial queue, and the measurements of any queue.
type queue struct {
	name environment.Queue
	// length counts the tasks that wait or run.
	length atomic.Int64
	// startedAt is when the running task of a serial queue began, or nil.
	startedAt atomic.Pointer[time.Time]
	durations prometheus.Histogram

	mutex    sync.Mutex
	hasWork  sync.Cond
	tasks    []task
	isClosed bool
}

func newQueue(name environment.Queue) *queue {
	q := &queue{name: name, durations: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:        "viewsync_task_duration_seconds",
		Help:        "Running time of tasks by queue. A task of the log queue is a group write and its fsync.",
		ConstLabels: prometheus.Labels{"queue": queueNames[name]},
		Buckets:     prometheus.ExponentialBuckets(0.00025, 2, 16),
	})}
	q.hasWork.L = &q.mutex
	return q
}

func (q *queue) push(t task) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks = append(q.tasks, t)
}

func (q *queue) wake() { q.hasWork.Signal() }

// pop waits for a task. After close it returns only the remaining log writes, which keep the
// next start short; dropping the tasks of other queues is like a crash.
func (q *queue) pop() (t task, ok bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.tasks) == 0 && !q.isClosed {
		q.hasWork.Wait()
	}
	if len(q.tasks) == 0 || q.isClosed && q.name != environment.QueueLog {
		return task{}, false
	}
	t, q.tasks[0] = q.tasks[0], task{}
	q.tasks = q.tasks[1:]
	return t, true
}

func (q *queue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.wake()
}

func (q *queue) runWork(t task) {
	start := time.Now()
	t.work()
	q.durations.Observe(time.Since(start).Seconds())
	q.length.Add(-1)
}

func (q *queue) checkProgress(timeout time.Duration) error {
	if startedAt := q.startedAt.Load(); startedAt != nil && time.Since(*startedAt) > timeout {
		return fmt.Errorf("a task of the %s queue has run for %v", queueNames[q.name], time.Since(*startedAt).Round(time.Second))
	}
	return nil
}

func (l *loop) runSerialQueue(q *queue) {
	for t, ok := q.pop(); ok; t, ok = q.pop() {
		q.startedAt.Store(new(time.Now()))
		q.runWork(t)
		q.startedAt.Store(nil)
		if t.done == nil {
			continue
		}
		switch e := l.enter(nil, t.done); {
		case e == nil:
		case q.length.Load() > 0 && !e.outbox.IsEmpty():
			// A broadcast takes about 20 µs per peer, which must not delay the next fsync.
			l.goroutines.Go(func() { l.applyEffects(e, false) })
		default:
			l.applyEffects(e, false)
		}
	}
}

// runConcurrentTask runs t on a goroutine of its own, and then the signature checks that follow from it.
func (l *loop) runConcurrentTask(meter *workMeter, q *queue, t task) {
	for t.work != nil {
		meter.runWork(func() { q.runWork(t) })
		if t.done == nil {
			return
		}
		e := l.enter(meter, t.done)
		if e == nil {
			return
		}
		q, t = l.queues[environment.QueueVerify], l.applyEffects(e, true)
	}
}
