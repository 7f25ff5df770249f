package chaintest

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
)

// NewWithClockReadings returns blockCount blocks. Each after the first has readingCount unsigned clock readings.
func NewWithClockReadings(t testing.TB, blockCount, readingCount int) *Chain {
	c, readings := New(t, 1, 4), make([]protocol.ClockReading, readingCount)
	for len(c.Steps) < blockCount {
		c.AppendContent(protocol.BlockContent{ClockReadings: readings})
	}
	return c
}
