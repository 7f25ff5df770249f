package mempool

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// pendingRecovery is the verified recovery request of one replica, if request is not nil.
type pendingRecovery struct {
	request    *protocol.RecoveryRequest
	receivedAt time.Duration
	reportedAt time.Duration
}

func (p *Pool) needsRecoveryRequest(request *protocol.RecoveryRequest) bool {
	return p.Committee.IsVoter(request.Signer) && p.recoveries[request.Signer].request == nil &&
		request.Previous == p.tip.GetRecovery(request.Signer).Sequence
}

// HandleRecoveryRequest keeps the first valid request of each replica until any of its requests commits.
func (p *Pool) HandleRecoveryRequest(from protocol.MemberID, request *protocol.RecoveryRequest) {
	if !p.needsRecoveryRequest(request) {
		return
	}
	p.Verify(from, func() error { return p.Committee.VerifySigned(request) }, func() {
		if p.needsRecoveryRequest(request) {
			p.recoveries[request.Signer] = pendingRecovery{request: request, receivedAt: p.Now()}
		}
	})
}

func (p *Pool) dropObsoleteRecoveries() {
	for _, entry := range p.tip.Recoveries {
		if pending := &p.recoveries[entry.Replica]; pending.request != nil && pending.request.Previous != entry.Sequence {
			*pending = pendingRecovery{}
		}
	}
}

// SelectRecoveries returns the requests that a child of parent may order, by ascending replica.
func (p *Pool) SelectRecoveries(parent *protocol.Block) []protocol.RecoveryRequest {
	var requests []protocol.RecoveryRequest
	for index := range p.recoveries {
		if request := p.recoveries[index].request; request != nil && request.Previous == parent.GetRecovery(request.Signer).Sequence {
			requests = append(requests, *request)
		}
	}
	return requests
}
