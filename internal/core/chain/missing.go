package chain

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

func (c *Chain) findUnlinked() (protocol.Sequence, bool) {
	index, _ := slices.BinarySearch(c.unlinked, c.floor+1)
	if index == len(c.unlinked) {
		return 0, false
	}
	return c.unlinked[index], true
}

// countMissingRun returns the length, up to protocol.MaxFetchItems, of the run of missing headers that ends at last.
func (c *Chain) countMissingRun(last protocol.Sequence) protocol.Sequence {
	count := protocol.Sequence(1)
	for ; last-count > max(c.tip.Sequence, c.floor) && count < protocol.MaxFetchItems; count++ {
		if _, isDecided := c.decided[last-count]; isDecided {
			break
		}
	}
	return count
}

// FindMissingDecided returns a request for the lowest run of committed headers above the floor that
// is missing, and the runs that closely follow it, or nil.
func (c *Chain) FindMissingDecided() *protocol.HeaderRequest {
	sequence, found := c.findUnlinked()
	if !found {
		return nil
	}
	request := &protocol.HeaderRequest{Sequence: sequence, Hash: c.decided[sequence].hash, Count: uint16(c.countMissingRun(sequence))}
	// Each of a series of certificates without headers starts a run of its own. One request covers them,
	// since a round trip for each is slower than blocks commit. It stops at a Window of headers that are held.
	index, _ := slices.BinarySearch(c.unlinked, sequence+1)
	for _, above := range c.unlinked[index:] {
		distance := above - request.Sequence
		if c.IsBeyondHorizon(above) || int(request.Count)+int(distance) > protocol.MaxFetchItems || distance-c.countMissingRun(above) >= Window {
			break
		}
		request.Sequence, request.Hash, request.Count = above, c.decided[above].hash, request.Count+uint16(distance)
	}
	return request
}

// GetPath returns the blocks from the child of the tip through target. If a header is missing, it
// returns a request for it instead. It returns neither if target does not extend the tip.
func (c *Chain) GetPath(target protocol.BlockID) (path []*Entry, isLinked bool, missing *protocol.HeaderRequest) {
	hash := target.Hash
	for sequence := target.Sequence; sequence > c.tip.Sequence; sequence-- {
		entry := c.entries[hash]
		if entry == nil {
			return nil, false, &protocol.HeaderRequest{Sequence: sequence, Hash: hash, Count: uint16(min(sequence-c.tip.Sequence, Window))}
		}
		path, hash = append(path, entry), entry.Block.Parent
	}
	if hash != c.tip.Hash {
		return nil, false, nil
	}
	slices.Reverse(path)
	return path, true, nil
}
