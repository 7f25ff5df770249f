package handshake

import (
	"math/rand/v2"
	"strings"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/release"
)

const (
	maxHelloSize = 256
	maxBuildSize = 100
)

// FirstStripeClass plus an index is the Hello.Class of that connection of link.Stripes.
const FirstStripeClass = protocol.ClassCount

var processID = rand.Uint64()

// Software describes a build. That of a remote end is an unverified claim.
type Software struct {
	Build              string           `json:"build"`
	MinWireVersion     uint16           `json:"min_wire_version"`
	MaxWireVersion     uint16           `json:"max_wire_version"`
	MaxProtocolVersion protocol.Version `json:"max_protocol_version"`
}

// GetOwnSoftware describes this build.
func GetOwnSoftware() Software {
	build := release.GetOwnName()
	return Software{build[:min(len(build), maxBuildSize)], protocol.MinWireVersion, protocol.WireVersion, protocol.MaxVersion}
}

// Hello is the first frame in each direction.
type Hello struct {
	// IsProofExchange means that the connection carries only epoch proofs.
	IsProofExchange bool
	// AcceptsProofs means that the sender reads proofs in an exchange in which it is behind.
	AcceptsProofs bool
	// IsKeyKnown, from the acceptor, means that its latest epoch lists the dialer's key.
	IsKeyKnown bool
	// IsKeyShared, from the acceptor, means that another process also connects with the dialer's key.
	IsKeyShared bool
	// Class, from a dialing peer, is the traffic class of the connection.
	Class protocol.Class
	// Epoch is the sender's latest.
	Epoch protocol.Epoch
	// ProcessID is random and tells two processes with one key apart.
	ProcessID uint64
	Software
}

// Code implements protocol.Codable.
func (h *Hello) Code(c *protocol.Codec) {
	for _, flag := range []*bool{&h.IsProofExchange, &h.AcceptsProofs, &h.IsKeyKnown, &h.IsKeyShared} {
		c.Bool(flag)
	}
	protocol.Uint8(c, &h.Class)
	protocol.Uint32(c, &h.Epoch)
	protocol.Uint64(c, &h.ProcessID)
	protocol.Uint16(c, &h.MinWireVersion)
	protocol.Uint16(c, &h.MaxWireVersion)
	protocol.Uint8(c, &h.MaxProtocolVersion)
	build := []byte(h.Build)
	c.Bytes(&build, maxBuildSize)
	if c.IsDecoding() {
		h.Build = string(build)
		if h.Class >= FirstStripeClass+link.StripeCount || strings.ContainsFunc(h.Build, func(r rune) bool { return r <= ' ' || r > '~' }) {
			c.Fail("hello has class %d and build %q, expected a known class and printable ASCII", h.Class, h.Build)
		}
	}
}

// ReadHello reads the first frame of connection. It returns an OutdatedError for a release before v0.4.0.
func ReadHello(connection *link.Connection) (*Hello, error) {
	frame, err := connection.ReadFrame(maxHelloSize)
	if err != nil {
		return nil, err
	}
	hello := &Hello{}
	if err := protocol.Decode(frame, hello); err != nil {
		return nil, err
	}
	hello.Build = release.NormalizeName(hello.Build)
	return hello, checkRelease(int(hello.MaxWireVersion), hello.MaxProtocolVersion)
}
