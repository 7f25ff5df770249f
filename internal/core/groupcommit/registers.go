package groupcommit

import (
	"fmt"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Registers of the log. The values are part of the disk format.
const (
	RegisterVotes storage.Register = iota + 1
	RegisterHighest
	RegisterNewView
	RegisterTimeoutCertificate
	RegisterCheckpointCertificate
	RegisterPeerCounters
	RegisterEvidence
	RegisterReportedCounter
	// RegisterUnverifiedGenesis has no value. It marks a genesis log that may replace an earlier log of its member.
	RegisterUnverifiedGenesis
	RegisterKeyStartCounter
)

// SetRegister queues a write of value, which must not change afterwards.
func (q *Queue) SetRegister(register storage.Register, value protocol.Codable) {
	q.Write(0, func(store *storage.Store) { store.SetRegister(register, protocol.Encode(value)) })
}

// LoadRegister decodes a recovered register into value and reports whether it was ever written.
func LoadRegister(recovery *storage.Recovery, register storage.Register, value protocol.Codable) (bool, error) {
	data, found := recovery.Registers[register]
	if !found {
		return false, nil
	}
	if err := protocol.Decode(data, value); err != nil {
		return false, fmt.Errorf("log register %d: %w", register, err)
	}
	return true, nil
}

// EpochValue is a register's value followed by the epoch that it belongs to, unless that is 0.
type EpochValue struct {
	Value protocol.Codable
	Epoch protocol.Epoch
}

// Code implements protocol.Codable.
func (v *EpochValue) Code(c *protocol.Codec) {
	if v.Value.Code(c); v.Epoch > 0 || c.HasInput() {
		protocol.Uint32(c, &v.Epoch)
	}
}

// SetEpochRegister is SetRegister for a value that belongs to epoch.
func (q *Queue) SetEpochRegister(register storage.Register, epoch protocol.Epoch, value protocol.Codable) {
	q.SetRegister(register, &EpochValue{Value: value, Epoch: epoch})
}

// LoadEpochRegister returns the value of a recovered register, or nil unless it belongs to epoch.
func LoadEpochRegister[T any, P interface {
	*T
	protocol.Codable
}](recovery *storage.Recovery, register storage.Register, epoch protocol.Epoch) (P, error) {
	value := P(new(T))
	stored := &EpochValue{Value: value}
	if found, err := LoadRegister(recovery, register, stored); !found || stored.Epoch != epoch {
		return nil, err
	}
	return value, nil
}
