package clientapi

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// GetIdleStreamTimeout returns for how long after a stream's last queued Submit an overloaded replica keeps its requests.
func GetIdleStreamTimeout(committee *protocol.Committee) time.Duration {
	return max(time.Second, committee.BaseTimeout)
}
