package governance

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// actionOrder holds the session of each client key's latest authorized action. A command signs an action only once its
// session is open, and later sessions have higher numbers. So an action in a lower session began earlier, and its
// command may have ended.
type actionOrder []latestAction

type latestAction struct {
	key     protocol.KeyID
	session uint64
}

// Code implements protocol.Codable.
func (o *actionOrder) Code(c *protocol.Codec) {
	protocol.ListFunc(c, (*[]latestAction)(o), protocol.MaxClientKeys, func(latest *latestAction) {
		protocol.Uint16(c, &latest.key)
		protocol.Uint64(c, &latest.session)
	})
}

// raiseSession records an action of key in session, or returns false if there was one in a higher session.
func (o *actionOrder) raiseSession(key protocol.KeyID, session uint64) bool {
	hasKey := func(latest latestAction) bool { return latest.key == key }
	if index := slices.IndexFunc(*o, hasKey); index >= 0 && (*o)[index].session > session {
		return false
	}
	*o = append(slices.DeleteFunc(slices.Clone(*o), hasKey), latestAction{key, session})
	return true
}
