package link

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// StripeCount is the number of connections of Stripes.
	StripeCount = 4
	// PieceSize is the size of each frame of a striped payload except its last, which is shorter and may be empty.
	PieceSize = 4 << 10
)

// Stripes carries payloads in one direction, divided among several connections. A congestion control that takes each
// lost packet for congestion limits each connection, so together they carry more. The pieces of all payloads take the
// connections in turn. One goroutine at a time may write, or read.
type Stripes struct {
	Connections [StripeCount]*Connection
	nextIndex   int
}

func (s *Stripes) takeTurn() *Connection {
	connection := s.Connections[s.nextIndex]
	s.nextIndex = (s.nextIndex + 1) % StripeCount
	return connection
}

// Enqueue is Connection.EnqueueReliable for all Connections. If it returns false, the caller must abort them.
func (s *Stripes) Enqueue(payload []byte) (isQueued bool) {
	for start := 0; start <= len(payload); start += PieceSize {
		if s.takeTurn().EnqueueReliable(payload[start:min(start+PieceSize, len(payload))]) > 0 {
			return false
		}
	}
	return true
}

// ReadFrame is Connection.ReadFrame. It returns io.EOF only between two payloads.
func (s *Stripes) ReadFrame(sizeLimit int) ([]byte, error) {
	var pieces [][]byte
	for {
		piece, err := s.takeTurn().ReadFrame(PieceSize)
		switch size := len(pieces)*PieceSize + len(piece); {
		case errors.Is(err, io.EOF) && len(pieces) > 0:
			return nil, io.ErrUnexpectedEOF
		case err != nil:
			return nil, err
		case size > sizeLimit:
			return nil, fmt.Errorf("%w: at least %d bytes, expected at most %d", ErrFrameTooLarge, size, sizeLimit)
		}
		if pieces = append(pieces, piece); len(piece) < PieceSize {
			return slices.Concat(pieces...), nil
		}
	}
}

// Abort aborts the Connections that are not nil.
func (s *Stripes) Abort() {
	for _, connection := range s.Connections {
		if connection != nil {
			connection.Abort()
		}
	}
}
