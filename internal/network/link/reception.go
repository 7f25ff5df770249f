package link

import (
	"encoding/binary"
	"sync/atomic"
)

// A TLS record has a header of recordHeaderSize bytes, which ends with the size of its body (RFC 8446, section 5.1).
const (
	recordHeaderSize = 5
	recordSizeOffset = 3
)

// receptionMeter measures the arrival of payloads below TLS, which shows a record only once all of it has arrived.
// Only the reader updates it.
type receptionMeter struct {
	// size is completedSize plus the bytes read from the socket since the last complete frame.
	size atomic.Uint64
	// drainedSize is size as of the last moment at which every byte read belonged to a complete frame.
	drainedSize atomic.Uint64

	// completedSize sums the payloads of the complete frames, to which heartbeats add nothing.
	completedSize uint64
	isInPayload   bool
	// header holds the first headerSize bytes of a record's header. missingBodySize bytes of a record's body are unread.
	header          [recordHeaderSize]byte
	headerSize      int
	missingBodySize int
}

// beginRead precedes each read from the socket. TLS reads only when it has no complete record left.
func (m *receptionMeter) beginRead() {
	if !m.isInPayload && m.headerSize == 0 && m.missingBodySize == 0 {
		m.drainedSize.Store(m.size.Load())
	}
}

// endRead takes the ciphertext that a read has returned.
func (m *receptionMeter) endRead(data []byte) {
	m.size.Add(uint64(len(data)))
	for len(data) > m.missingBodySize {
		data = data[m.missingBodySize:]
		m.missingBodySize = 0
		copiedSize := copy(m.header[m.headerSize:], data)
		data = data[copiedSize:]
		m.headerSize += copiedSize
		if m.headerSize == recordHeaderSize {
			m.headerSize = 0
			m.missingBodySize = int(binary.BigEndian.Uint16(m.header[recordSizeOffset:]))
		}
	}
	m.missingBodySize -= len(data)
}

func (m *receptionMeter) beginPayload() { m.isInPayload = true }

func (m *receptionMeter) endPayload(payloadSize int) {
	m.isInPayload = false
	m.completedSize += uint64(payloadSize)
	m.size.Store(m.completedSize)
}

// GetReception returns the bytes of payloads that have arrived, including those of an incomplete frame, and that
// number when no frame was last incomplete. size includes the overhead of TLS until a frame is complete, so it can fall.
func (c *Connection) GetReception() (size, drainedSize uint64) {
	return c.socket.reception.size.Load(), c.socket.reception.drainedSize.Load()
}
