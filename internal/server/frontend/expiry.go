package frontend

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol/clientapi"
)

// expiryInterval is the time between two scans of the queues of the deferred turns.
const expiryInterval = 50 * time.Millisecond

type streamID struct {
	connection *connection
	stream     uint32
}

func (s submission) getStreamID() streamID { return streamID{s.connection, s.Stream} }

// expireIdleStreams refuses the backlog of each stream of t.member that has queued nothing since cutoff. A session
// does not tell an origin that it has left, and its requests would be sent twice. One that has stayed submits them again.
func (a *admission) expireIdleStreams(t *turn, cutoff time.Time) {
	t.removeAcceptedRequests()
	if !t.submissions[0].queuedAt.Before(cutoff) {
		return
	}
	for id, header := range a.truncateIdleStreams(t, cutoff) {
		if attempt, wasRefused := id.connection.getRefusedAttempt(id.stream); wasRefused {
			header.Attempt = attempt + 1 // The session ignores a second refusal of one attempt.
		}
		id.connection.refuse(header, true)
	}
	t.requests = listRequests(t.submissions)
}

// truncateIdleStreams returns, by stream, the latest Attempt and the lowest FirstNumber that it removes from t and its queue.
// It keeps each stream's first submission, which could otherwise starve behind the member's busy streams.
func (a *admission) truncateIdleStreams(t *turn, cutoff time.Time) map[streamID]clientapi.SubmitHeader {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	queue, headers := &t.member.queue, make(map[streamID]clientapi.SubmitHeader)
	firstSubmits := make(map[streamID]*clientapi.Submit)
	for _, entry := range slices.Concat(t.submissions, queue.submissions) {
		id, header := entry.getStreamID(), entry.SubmitHeader
		if firstSubmits[id] == nil {
			firstSubmits[id] = entry.Submit
			continue
		}
		if !entry.queuedAt.Before(cutoff) {
			delete(headers, id)
			continue
		}
		if earlier, found := headers[id]; found {
			header.FirstNumber = min(header.FirstNumber, earlier.FirstNumber)
		}
		headers[id] = header
	}
	isExpired := func(entry submission) bool {
		_, found := headers[entry.getStreamID()]
		return found && entry.Submit != firstSubmits[entry.getStreamID()]
	}
	a.totalWeight -= queue.weight
	t.submissions, queue.submissions, queue.weight = slices.DeleteFunc(t.submissions, isExpired), slices.DeleteFunc(queue.submissions, isExpired), 0
	for _, entry := range queue.submissions {
		queue.weight += entry.weight
	}
	a.totalWeight += queue.weight
	return headers
}

// removeAcceptedRequests reduces t.submissions to t.requests, which must not be empty.
func (t *turn) removeAcceptedRequests() {
	index, count := len(t.submissions)-1, len(t.requests)
	for ; count > len(t.submissions[index].Requests); index-- {
		count -= len(t.submissions[index].Requests)
	}
	t.submissions = t.submissions[index:]
	first := t.submissions[0].Submit
	first.Requests, first.FirstNumber = t.requests[:count], t.requests[0].Number
}
