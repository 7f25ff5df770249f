package byzantine

import (
	"bytes"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

const (
	initialResponseDelay = 20 * time.Millisecond
	// maxOpenRequests bounds the unanswered requests that are remembered for one requester.
	maxOpenRequests = 64
)

// hedgeEstimator learns, for each requester, how long a response can be delayed before the requester
// repeats its request. It knows nothing of the requester's policy.
type hedgeEstimator map[protocol.MemberID]*requesterModel

type requesterModel struct {
	delay, longestHedgeDelay time.Duration
	// open lists the requests that Byzantine replicas have received and not answered.
	open []openRequest
}

type openRequest struct {
	id uint64
	// content is the encoding of the request without its ID.
	content  []byte
	sentAt   time.Duration
	isHedged bool
}

func (h hedgeEstimator) getModel(requester protocol.MemberID) *requesterModel {
	if h[requester] == nil {
		h[requester] = &requesterModel{delay: initialResponseDelay}
	}
	return h[requester]
}

func (h hedgeEstimator) observeRequest(now time.Duration, requester protocol.MemberID, request protocol.FetchMessage, isSentToByzantine bool) {
	model, anonymous := h.getModel(requester), copyMessage(request).(protocol.FetchMessage)
	anonymous.GetFetchID().ID = 0
	content := protocol.EncodeMessage(0, anonymous)
	for index := range model.open {
		if open := &model.open[index]; !open.isHedged && bytes.Equal(open.content, content) {
			open.isHedged, model.delay = true, max(initialResponseDelay, min(model.delay, now-open.sentAt)*3/4)
			model.longestHedgeDelay = max(model.longestHedgeDelay, now-open.sentAt)
		}
	}
	if isSentToByzantine {
		model.open = append(model.open[max(0, len(model.open)-maxOpenRequests):], openRequest{id: request.GetFetchID().ID, content: content, sentAt: now})
	}
}

// delayResponse calls send after the current delay, which it then lengthens unless the request was hedged.
func (h hedgeEstimator) delayResponse(timer environment.Environment, rule *Rule, requester protocol.MemberID, response protocol.FetchMessage, send func()) {
	model := h.getModel(requester)
	delay := min(model.delay, rule.getDelay())
	timer.After(delay, func() {
		if model.closeRequest(response) {
			model.longestHedgeDelay = max(model.longestHedgeDelay, delay)
			model.delay = min(model.delay+model.delay*time.Duration(rule.Percent)/100, rule.getDelay())
		}
		send()
	})
}

// closeRequest forgets the request that response answers, and reports whether it was open and not hedged.
func (m *requesterModel) closeRequest(response protocol.FetchMessage) bool {
	index := slices.IndexFunc(m.open, func(open openRequest) bool { return open.id == response.GetFetchID().ID })
	if index < 0 {
		return false
	}
	isHedged := m.open[index].isHedged
	m.open = slices.Delete(m.open, index, index+1)
	return !isHedged
}
