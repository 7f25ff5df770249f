package querytest

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

// SetTime sets the time of the blocks that follow.
func (c *Chain) SetTime(instant time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clockReadings = []protocol.ClockReading{{Time: protocol.Timestamp(instant.UnixNano())}}
}

// GetTime returns the argument of the latest SetTime, in UTC.
func (c *Chain) GetTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clockReadings[0].Time.ToTime()
}

// ActivateVersion begins a later protocol version. It keeps the epoch, so that clients need no epoch proof.
func (c *Chain) ActivateVersion(version protocol.Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next, origin := c.origin.Committee.Configuration, *c.origin
	next.Version = version
	c.executeBlock(nil, protocol.BlockContent{View: 1, Change: &protocol.EpochChange{Next: next}, ClockReadings: c.clockReadings})
	origin.Committee = origin.Committee.GetNext(c.blocks[len(c.blocks)-1].Block)
	c.origin = &origin
}

// QueryApplication is the function of that name in queryserver.HandlerConfig.
func (c *Chain) QueryApplication(key protocol.KeyID, payload []byte) query.StateAnswer {
	answer, sequence, err := c.executor.Query(key, payload)
	return query.StateAnswer{Sequence: sequence, IsError: err != nil, Data: answer}
}
