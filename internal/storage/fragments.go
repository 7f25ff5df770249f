package storage

import (
	"bytes"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// fragment is a batch or a header that the log holds outside a whole block. Like a register, it is copied into
// each summary until it is released.
type fragment struct {
	hash  protocol.Hash
	value []byte
}

// Code implements protocol.Codable.
func (f *fragment) Code(c *protocol.Codec) {
	c.Fixed(f.hash[:])
	if c.Bytes(&f.value, maxSegmentSize); c.IsDecoding() {
		f.value = bytes.Clone(f.value)
	}
}

// SetFragment stores value under hash, or releases hash if value is empty. It is a writer method.
func (s *Store) SetFragment(hash protocol.Hash, value []byte) {
	s.bufferRecord(kindFragment, 0, rawBytes(hash[:]), rawBytes(value))
}

// HoldsFragment reports whether the log holds the fragment with hash. It does no I/O.
func (s *Store) HoldsFragment(hash protocol.Hash) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.ContainsFunc(s.state.fragments, func(f fragment) bool { return f.hash == hash })
}

func (s *logState) applyFragment(payload []byte) {
	if len(payload) < hashSize {
		return
	}
	hash, value := protocol.Hash(payload), payload[hashSize:]
	if s.fragments = slices.DeleteFunc(s.fragments, func(f fragment) bool { return f.hash == hash }); len(value) > 0 {
		s.fragments = append(s.fragments, fragment{hash, bytes.Clone(value)})
	}
}
