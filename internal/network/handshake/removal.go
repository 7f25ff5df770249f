package handshake

import (
	"fmt"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol/signing"
)

// removalNotice is the frame that follows the acceptor's Hello in a proof exchange with a removed participant, if both
// ends have the same epoch. Such an exchange has no other frame, so a dialer of v0.5.0 does not read it.
const removalNotice = "removed"

// ErrParticipantRemoved is ErrUnknownKey for a key whose participant has left. It is the unproved claim of one replica.
var ErrParticipantRemoved = fmt.Errorf("%w: its participant has been removed", ErrUnknownKey)

func (e *Endpoint) sendNoticeIfRemoved(connection *link.Connection) {
	isRemoved := e.config.IsParticipantRemoved
	if isRemoved != nil && isRemoved(signing.PublicKey(connection.RemoteKey())) {
		connection.Send([]byte(removalNotice))
	}
}

// readRemovalNotice returns false if the acceptor closes connection without a notice.
func readRemovalNotice(connection *link.Connection) bool {
	frame, err := connection.ReadFrame(len(removalNotice))
	return err == nil && string(frame) == removalNotice
}
