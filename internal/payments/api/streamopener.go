package api

import (
	"sync"
	"time"
)

// A stream is not opened again for minReopenDelay. The delay doubles after each failure to open it.
const (
	minReopenDelay = time.Second
	maxReopenDelay = time.Minute
)

// StreamOpener opens a payment stream in the background, so that no payment waits for a gateway that lacks the
// endpoint or for a proxy that buffers requests. It is safe for concurrent use.
type StreamOpener[Stream interface{ IsOpen() bool }] struct {
	// Open must be set before the first call of GetStream.
	Open func() (Stream, error)

	mutex                sync.Mutex
	stream               Stream
	hasStream, isOpening bool
	reopenDelay          time.Duration
	reopenTime           time.Time
}

// GetStream returns the open stream. Without one, it may start opening it, and the caller uses another endpoint meanwhile.
func (o *StreamOpener[Stream]) GetStream() (_ Stream, isOpen bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	isOpen = o.hasStream && o.stream.IsOpen()
	if !isOpen && !o.isOpening && time.Now().After(o.reopenTime) {
		o.isOpening = true
		go o.openStream()
	}
	return o.stream, isOpen
}

// ReportStall delays the next stream by maxReopenDelay, because a proxy that has stalled one may stall each.
func (o *StreamOpener[Stream]) ReportStall() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.reopenTime = time.Now().Add(maxReopenDelay)
}

func (o *StreamOpener[Stream]) openStream() {
	stream, err := o.Open()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.stream = stream
	o.hasStream = err == nil
	o.isOpening = false
	if o.hasStream {
		o.reopenDelay = 0
	}
	o.reopenDelay = min(max(2*o.reopenDelay, minReopenDelay), maxReopenDelay)
	o.reopenTime = time.Now().Add(o.reopenDelay)
}
