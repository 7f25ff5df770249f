package handshake

import (
	"fmt"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
)

// This file decides which releases this build connects to. docs/operating/upgrades.md has the table of their versions.

// oldestRelease is the oldest release that can run beside this build.
const oldestRelease = "v0.4.0"

// OutdatedError means that the remote end runs a release that is too old. It matches ErrMismatch.
type OutdatedError struct {
	Release, RequiredRelease string
}

func (e *OutdatedError) Error() string {
	return fmt.Sprintf("the remote program is viewsync %s, expected %s or later; upgrade it", e.Release, e.RequiredRelease)
}

func (e *OutdatedError) Unwrap() error { return ErrMismatch }

// checkRelease refuses the releases before oldestRelease, by their newest versions. Wire version 3 alone does not
// identify a release, because v0.3.0 and v0.4.0 share it.
func checkRelease(wireVersion int, protocolVersion protocol.Version) error {
	switch {
	case wireVersion <= 1:
		return &OutdatedError{Release: "v0.1.0", RequiredRelease: oldestRelease}
	case wireVersion == 2:
		return &OutdatedError{Release: "v0.2.0", RequiredRelease: oldestRelease}
	case protocolVersion < protocol.Version4:
		return &OutdatedError{Release: "v0.3.0", RequiredRelease: oldestRelease}
	}
	return nil
}

// FindOutdatedRelease returns nil if the sender of hello, a result of ReadHello, can read protocol version 5.
func FindOutdatedRelease(hello *Hello) *OutdatedError {
	if hello.MaxWireVersion > protocol.MinWireVersion {
		return nil
	}
	return &OutdatedError{Release: oldestRelease, RequiredRelease: "v0.5.0"}
}

// SendRefusal tells an outdated dialer why it is refused. Wire version 3 has no message for that, but its decoder
// rejects a Hello whose Build has spaces, and the dialer logs that Build as the cause.
func SendRefusal(connection *link.Connection, outdated *OutdatedError) {
	reason := fmt.Sprintf("refused: this program is viewsync %s, expected %s or later; upgrade it", outdated.Release, outdated.RequiredRelease)
	connection.Send(protocol.Encode(&Hello{Software: Software{Build: reason}}))
}
