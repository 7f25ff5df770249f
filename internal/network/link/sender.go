package link

import (
	"bufio"
	"errors"
	"sync"
	"sync/atomic"
)

const (
	// recordSize is the largest TLS plaintext. Small frames are coalesced up to it.
	recordSize = 16 << 10
	// writeSize is the plaintext that is encrypted before each system call.
	writeSize = 64 << 10
	// frameOverhead is charged against the queue limit for each frame, so that empty frames are bounded too.
	frameOverhead = 64
)

var recordPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordSize) }}

// frame is a queued payload. A reliable one is lost only with its connection.
type frame struct {
	payload    []byte
	isReliable bool
}

func (f frame) getQueuedSize() int { return len(f.payload) + frameOverhead }

// sender is the send queue of a Connection. At most one goroutine, the flusher, writes at a time.
type sender struct {
	mutex sync.Mutex
	// retained holds the reliable frames that dropping has passed over. They precede queue, and count in queueSize.
	retained []frame
	queue    []frame // frames from head onwards wait
	head     int
	// agedCount is the number of frames at head that DropStaleFrames has seen.
	agedCount  int
	queueSize  int
	queueLimit int
	isFlushing bool
	isClosed   bool
	// hasOverflowed is set once reliable frames alone have filled the queue. The next Flush aborts the connection.
	hasOverflowed atomic.Bool

	// State of the flusher.
	taken     [][]byte
	remainder []byte // of a payload whose beginning is written
}

// Send is Enqueue followed by Flush.
func (c *Connection) Send(payload []byte) (droppedCount int) {
	droppedCount = c.Enqueue(payload)
	c.Flush()
	return droppedCount
}

// Enqueue queues payload for the next Flush without copying it; several connections may share it,
// and nobody may modify it. The oldest frames are dropped to keep the queue limit, but never the
// newest. Enqueue never blocks.
func (c *Connection) Enqueue(payload []byte) (droppedCount int) {
	return c.sender.enqueueFrame(frame{payload: payload})
}

// EnqueueReliable is Enqueue for a frame that is never dropped. If such frames already fill the queue, the next Flush
// aborts the connection, so the remote end learns of the loss.
func (c *Connection) EnqueueReliable(payload []byte) (droppedCount int) {
	return c.sender.enqueueFrame(frame{payload: payload, isReliable: true})
}

func (s *sender) enqueueFrame(newest frame) (droppedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return 1
	}
	for s.head < len(s.queue) && s.queueSize+newest.getQueuedSize() > s.queueLimit {
		droppedCount += s.dropOldestFrame()
	}
	if len(s.retained) > 0 && s.queueSize >= s.queueLimit {
		s.hasOverflowed.Store(true)
		return droppedCount + 1
	}
	s.queue = append(s.queue, newest)
	s.queueSize += newest.getQueuedSize()
	return droppedCount
}

// dropOldestFrame drops the frame at head, or moves it to retained if it is reliable.
func (s *sender) dropOldestFrame() (droppedCount int) {
	oldest := s.popHead()
	if oldest.isReliable {
		s.retained = append(s.retained, oldest)
		return 0
	}
	s.queueSize -= oldest.getQueuedSize()
	return 1
}

// DropStaleFrames drops the frames that were already queued at the previous call, unless they are reliable.
func (c *Connection) DropStaleFrames() (droppedCount int) {
	s := &c.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.agedCount > 0 {
		droppedCount += s.dropOldestFrame()
	}
	s.agedCount = len(s.queue) - s.head
	return droppedCount
}

// SetQueueLimit replaces the limit that the connection was created with.
func (c *Connection) SetQueueLimit(queueLimit int) {
	c.sender.mutex.Lock()
	defer c.sender.mutex.Unlock()
	c.sender.queueLimit = queueLimit
}

// QueuedSize returns the bytes that are charged against the queue limit.
func (c *Connection) QueuedSize() int {
	c.sender.mutex.Lock()
	defer c.sender.mutex.Unlock()
	return c.sender.queueSize
}

// Flush starts writing the queued frames and never waits for the remote end. The caller's goroutine
// makes one non-blocking write of about 64 KiB at most, which saves a wake-up per message; a new
// goroutine writes the rest. A write error closes the connection.
func (c *Connection) Flush() {
	if c.sender.hasOverflowed.Load() {
		c.Abort()
		return
	}
	if !c.sender.beginFlush() {
		return
	}
	switch err := c.writeFrames(false); {
	case err != nil && !errors.Is(err, errWouldBlock):
		c.Close()
	case err != nil || !c.sender.tryEndFlush():
		go c.drainQueue()
	}
}

func (c *Connection) drainQueue() {
	for {
		if c.socket.flush(true) != nil || c.writeFrames(true) != nil {
			c.Close()
			return
		}
		if c.sender.tryEndFlush() {
			return
		}
	}
}

// writeFrames encrypts about writeSize bytes of queued frames and passes them to the kernel.
func (c *Connection) writeFrames(shouldBlock bool) error {
	s := &c.sender
	records := recordPool.Get().(*bufio.Writer)
	records.Reset(c.tls)
	// Errors of a bufio.Writer are sticky, so its Flush reports those of the writes.
	writePayload := func(payload []byte) {
		size := min(len(payload), writeSize)
		_, _ = records.Write(payload[:size])
		s.remainder = nil
		if size < len(payload) {
			s.remainder = payload[size:]
		}
	}
	if s.remainder != nil {
		writePayload(s.remainder)
	} else {
		for _, payload := range s.takeFrames() {
			_, _ = records.Write(appendFrameHeader(records.AvailableBuffer(), len(payload)))
			writePayload(payload)
		}
		clear(s.taken)
	}
	err := records.Flush()
	records.Reset(nil)
	recordPool.Put(records)
	if err != nil {
		return err
	}
	return c.socket.flush(shouldBlock)
}

// takeFrames removes frames until they reach writeSize, so only the last can exceed it.
func (s *sender) takeFrames() [][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.taken = s.taken[:0]
	for size := 0; s.queueSize > 0 && size < writeSize; {
		next := s.popFrame()
		s.taken = append(s.taken, next.payload)
		size += next.getQueuedSize()
	}
	return s.taken
}

// popFrame removes the next frame to write.
func (s *sender) popFrame() (next frame) {
	if len(s.retained) > 0 {
		next = s.retained[0]
		s.retained[0] = frame{}
		s.retained = s.retained[1:]
	} else {
		next = s.popHead()
	}
	s.queueSize -= next.getQueuedSize()
	return next
}

// popHead removes the first frame of queue, and leaves queueSize to the caller.
func (s *sender) popHead() frame {
	first := s.queue[s.head]
	s.queue[s.head] = frame{}
	s.head++
	s.agedCount = max(s.agedCount-1, 0)
	if 2*s.head >= len(s.queue) {
		count := copy(s.queue, s.queue[s.head:])
		clear(s.queue[count:])
		s.queue, s.head = s.queue[:count], 0
	}
	return first
}

func (s *sender) beginFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFlushing || s.queueSize == 0 {
		return false
	}
	s.isFlushing = true
	return true
}

// tryEndFlush ends the flush unless there is more to write.
func (s *sender) tryEndFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFlushing = s.queueSize > 0 || s.remainder != nil
	return !s.isFlushing
}

func (s *sender) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.retained = nil
	s.queue, s.head, s.agedCount, s.queueSize = nil, 0, 0, 0
}
