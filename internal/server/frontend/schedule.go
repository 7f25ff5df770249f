package frontend

import (
	"time"

	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

// sendSchedules tells the senders of accepted submissions when the node seals its next batch.
func (a *admission) sendSchedules(accepted []submission) {
	if a.config.GetSubmitTime == nil || len(accepted) == 0 {
		return
	}
	delay, interval := a.config.GetSubmitTime()
	submitAt := time.Now().Add(delay)
	for index, entry := range accepted {
		next := accepted[index+1:]
		isSuperseded := len(next) > 0 && next[0].connection == entry.connection && next[0].Stream == entry.Stream
		if isSuperseded || handshake.GetWireVersion(entry.connection.link) == protocol.MinWireVersion {
			continue
		}
		schedule := &clientapi.Schedule{SubmitHeader: entry.SubmitHeader, Delay: submitAt.Sub(entry.queuedAt), Interval: interval}
		entry.connection.send(clientapi.Encode(schedule))
	}
}
