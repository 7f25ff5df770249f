package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

const (
	frameHeaderSize = 4
	// initialPayloadCapacity bounds what a length prefix alone makes the reader allocate.
	initialPayloadCapacity = 256 << 10
	payloadGrowthFactor    = 8
)

// ErrFrameTooLarge reports a length prefix above the reader's limit.
var ErrFrameTooLarge = errors.New("frame is too large")

// frameReader splits a byte stream into frames.
type frameReader struct {
	source io.Reader
	meter  *receptionMeter
	header [frameHeaderSize]byte
}

func (r *frameReader) readFrame(sizeLimit int) ([]byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(r.header[:]))
	if size > sizeLimit {
		return nil, fmt.Errorf("%w: %d bytes, expected at most %d", ErrFrameTooLarge, size, sizeLimit)
	}
	r.meter.beginPayload()
	payload := make([]byte, min(size, initialPayloadCapacity))
	for readSize := 0; ; {
		if _, err := io.ReadFull(r.source, payload[readSize:]); err != nil {
			return nil, fmt.Errorf("read frame of %d bytes: %w", size, err)
		}
		if readSize = len(payload); readSize == size {
			r.meter.endPayload(size)
			return payload, nil
		}
		grown := make([]byte, min(size, payloadGrowthFactor*readSize))
		copy(grown, payload)
		payload = grown
	}
}

func appendFrameHeader(buffer []byte, payloadSize int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(payloadSize))
}
