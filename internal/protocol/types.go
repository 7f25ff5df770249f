// Package protocol defines the values that replicas exchange and store, their canonical encoding,
// and the statements that they sign. Values are immutable once they are sealed or decoded.
package protocol

import (
	"encoding/hex"

	"mirova.example/viewsync/internal/protocol/signing"
)

// The range of wire versions that this build speaks. A wire version fixes the messages of a connection.
const (
	// MinWireVersion is the newest wire version of release v0.4.0.
	MinWireVersion = 3
	WireVersion    = 4
)

// Version is a protocol version. It fixes the header format, the signed statements and the execution
// rules of an epoch. The rules of a released version never change.
type Version uint8

// Protocol versions.
const (
	// Version1 has no block time. This build reads and replays it, and orders no batch in it.
	Version1 Version = 1
	// Version2 is the lowest version in which this build orders batches.
	Version2 Version = 2
	// Version3 is the first version of wire version 3.
	Version3 Version = 3
	// Version4 changes only execution rules. Release v0.4.0 fixed them.
	Version4 Version = 4
	// Version5 adds cancellations and refusal records. Release v0.5.0 fixed its rules.
	Version5 Version = 5
	// Version6 changes only execution rules, and adds no encoding. It is not released.
	Version6 Version = 6
)

// MaxVersion is the highest version that this build supports. Only tests of rolling upgrades change it,
// at the start of a process.
var MaxVersion = Version6

// Epoch numbers the committees of a cluster from 0.
type Epoch uint32

// MemberID numbers a member, and its replica, from 0. It is the same in every epoch and never reused.
type MemberID uint16

// KeyID is an index into Committee.ClientKeys or, from FirstParticipantKey on, the key of a participant.
type KeyID uint16

// View numbers a leader's term. View 0 is the genesis view and has no leader.
type View uint64

// Sequence is the position of a block in the chain. Sequence 0 is the genesis block. On the wire it
// names the block that a message is about or the last committed block, never the next one.
type Sequence uint64

// Hash is a SHA-256 digest.
type Hash [32]byte

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Nonce is a random value that proves freshness.
type Nonce [16]byte

// Signature is a signature on a statement digest.
type Signature = signing.Signature

// Limits on encoded values. Weight approximates processing cost; see Request.Weight.
const (
	MinReplicas            = 4
	MaxReplicas            = 1024
	MaxClientKeys          = 8192
	MaxRequestInstructions = 1000
	MaxRequestSize         = 384 << 10
	MaxBatchWeight         = 512 << 10
	MaxBlockWeight         = 4 << 20
	MaxBlockBatches        = 1024
	MaxChunkSize           = 1 << 20
	MaxManifestChunks      = 1 << 18
	// MaxFetchItems bounds the items of one repair request or response.
	MaxFetchItems = 2048
)
