package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// workerBudget is the part of a second that one worker should spend on sending.
	workerBudget    = 200 * time.Millisecond
	requestCost     = 40 * time.Microsecond
	instructionCost = 400 * time.Nanosecond
	// maxStartDelay is how late a phase with a start time may begin.
	maxStartDelay = time.Second
)

// Offer sends load until its end or that of ctx, and does not wait for the answers.
//
// Request k is due at k*RequestSize/Rate seconds and belongs to a session that is drawn by share.
// Every worker of every shard makes the same draws and sends only for its own sessions, so the total is
// exact. With Rate 0 a request is due once its session's window has room.
func (g *Generator) Offer(ctx context.Context, load Load) error {
	if err := load.validate(); err != nil {
		return err
	}
	startTime := time.Now()
	if !load.StartTime.IsZero() {
		delay := load.StartTime.Sub(startTime)
		if delay < -maxStartDelay {
			return fmt.Errorf("the start time passed %v before the sessions were open", -delay.Round(time.Millisecond))
		}
		startTime = startTime.Add(delay)
	}
	g.recorder.phases.setStart(g.recorder.toUnixNano(startTime))
	group, ctx := errgroup.WithContext(ctx)
	g.phaseCount++
	workerCount := g.getWorkerCount(load.Rate)
	for workerIndex := range workerCount {
		w := &worker{
			generator: g, load: load, startTime: startTime, streams: make(map[int]*stream),
			random: rand.New(rand.NewPCG(g.options.Seed, -g.phaseCount)), timer: time.NewTimer(0),
		}
		for index := workerIndex; index < len(g.streams); index += workerCount {
			w.streams[g.streams[index].planIndex] = g.streams[index]
		}
		group.Go(func() error {
			if load.Rate == 0 {
				return w.runClosedLoop(ctx)
			}
			return w.runOpenLoop(ctx)
		})
	}
	err := group.Wait()
	g.recorder.recordPhase(startTime)
	return err
}

// getWorkerCount returns few workers for a light load, since each costs wake-ups.
func (g *Generator) getWorkerCount(rate int) int {
	limit := min(len(g.streams), runtime.GOMAXPROCS(0))
	if rate == 0 {
		return min(limit, 8)
	}
	cost := time.Duration(rate/g.options.RequestSize)*requestCost + time.Duration(rate)*instructionCost
	return min(limit, 1+int(cost/workerBudget)/g.options.ShardCount)
}

type worker struct {
	generator *Generator
	load      Load
	startTime time.Time
	// streams holds the worker's own streams by plan index.
	streams map[int]*stream
	random  *rand.Rand
	timer   *time.Timer
}

// drawStream returns the stream of the next request, or nil if another worker has it.
func (w *worker) drawStream() *stream {
	return w.streams[selectByShare(w.generator.planLimits, 1-w.random.Float64())]
}

// waitUntil reports false if ctx has ended.
func (w *worker) waitUntil(ctx context.Context, deadline time.Time) bool {
	if delay := time.Until(deadline); delay > 0 {
		w.timer.Reset(delay)
		select {
		case <-w.timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (w *worker) runOpenLoop(ctx context.Context) error {
	requestSize := float64(w.generator.options.RequestSize)
	for number := 0.0; ; number++ {
		offset := time.Duration(math.Round(number * requestSize * float64(time.Second) / float64(w.load.Rate)))
		if w.load.Duration > 0 && offset >= w.load.Duration {
			w.waitUntil(ctx, w.startTime.Add(w.load.Duration))
			return nil
		}
		s, dueTime := w.drawStream(), w.startTime.Add(offset)
		// A worker whose streams have almost no share must still notice the end of ctx.
		if s == nil && int64(number)%(1<<16) != 0 {
			continue
		}
		if !w.waitUntil(ctx, dueTime) {
			return nil
		}
		if s == nil {
			continue
		}
		if err := w.generator.sendRequest(s, dueTime, nil); err != nil {
			return err
		}
	}
}

// runClosedLoop blocks on a full window instead of skipping that stream, which keeps the skew.
func (w *worker) runClosedLoop(ctx context.Context) error {
	if w.load.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, w.startTime.Add(w.load.Duration))
		defer cancel()
	}
	windows := make(map[*stream]chan struct{})
	for _, s := range w.streams {
		windows[s] = make(chan struct{}, w.generator.options.getWindowRequestCount())
	}
	for w.waitUntil(ctx, w.startTime) {
		s := w.drawStream()
		if s == nil {
			continue
		}
		window := windows[s]
		select {
		case window <- struct{}{}:
		case <-ctx.Done():
			return nil
		}
		if err := w.generator.sendRequest(s, time.Now(), func() { <-window }); err != nil {
			return err
		}
	}
	return nil
}
