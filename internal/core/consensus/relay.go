package consensus

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// In a large cluster the leader sends each certificate to one voter of each group, which forwards it to the
// rest of that group. See journal/certificate-routing.md.

// directTimeouts is for how many base timeouts a leader sends every copy itself after its relays have failed.
const directTimeouts = 60

// certificateRelay is the leader's state of relaying in the entered view.
type certificateRelay struct {
	// awaited is the block of a prepare certificate that was relayed at relayedAt.
	awaited   protocol.Sequence
	relayedAt time.Duration
	// committedAt is when the last commit certificate was sent.
	committedAt time.Duration
	directUntil time.Duration
}

// mayRelayCertificates reports whether this replica, as the leader, uses relays under load.
func (e *Engine) mayRelayCertificates() bool {
	return e.tuning.CertificateGroupSize > 0 && !e.shouldBroadcastVotes() && e.runtime.Now() >= e.view.relay.directUntil
}

func (e *Engine) getBlockInterval() time.Duration {
	if e.mayRelayCertificates() {
		return min(e.tuning.BlockInterval, e.tuning.RelayedBlockInterval)
	}
	return e.tuning.BlockInterval
}

// findRelay returns the voter of group that forwards certificate: the next in turn that claims to vote.
func (e *Engine) findRelay(group []protocol.MemberID, certificate *protocol.Certificate) (relay protocol.MemberID, found bool) {
	for offset := range uint64(len(group)) {
		relay = group[(2*uint64(certificate.Block.Sequence)+uint64(certificate.Phase)+offset)%uint64(len(group))]
		if status := e.peers.GetPeer(relay).Status; e.peers.IsReachable(relay) && status != nil && status.Voting {
			return relay, true
		}
	}
	return 0, false
}

// relayCertificate sends certificate to the relays, and reports whether it did. After an idle period it does not: the
// link then has room, and no later certificate would make up for one that a relay drops.
func (e *Engine) relayCertificate(certificate *protocol.Certificate) bool {
	state, now := &e.view.relay, e.runtime.Now()
	// A pause that failed relays have caused must last until checkRelays notices it.
	isAwaiting := state.awaited > e.chain.GetCertifiedID().Sequence
	isFirstAfterIdle := !isAwaiting && (state.committedAt == 0 || now-state.committedAt > e.timing.StatusInterval()/2)
	if certificate.Phase == protocol.PhaseCommit {
		state.committedAt = now
	}
	if isFirstAfterIdle || !e.mayRelayCertificates() {
		return false
	}
	if certificate.Phase == protocol.PhasePrepare && !isAwaiting {
		state.awaited = certificate.Block.Sequence
		state.relayedAt = now
	}
	var excluded []protocol.MemberID
	for group := range slices.Chunk(e.committee.ListVoters(), e.tuning.CertificateGroupSize) {
		if relay, found := e.findRelay(group, certificate); found {
			excluded = append(excluded, group...)
			e.runtime.Send(relay, &protocol.CertificateRelay{Certificate: certificate, Receivers: group})
		}
	}
	e.runtime.Broadcast(certificate, excluded...)
	return true
}

// HandleCertificateRelay applies a certificate, and forwards it if it is new, valid and from the leader.
func (e *Engine) HandleCertificateRelay(from protocol.MemberID, request *protocol.CertificateRelay) {
	e.verifyCertificate(from, request.Certificate, func() {
		if from == e.GetLeader() {
			e.runtime.Broadcast(request.Certificate, slices.DeleteFunc(slices.Clone(e.committee.ListActive()), func(member protocol.MemberID) bool {
				return member != from && slices.Contains(request.Receivers, member)
			})...)
		}
	})
}

// checkRelays sends directly once a relayed prepare certificate has brought no commit certificate in time.
func (e *Engine) checkRelays() {
	state, now := &e.view.relay, e.runtime.Now()
	if state.awaited > e.chain.GetCertifiedID().Sequence && now-state.relayedAt > e.timing.StatusInterval()/2+2*e.timing.RoundTrip()+e.timing.WriteDelay() {
		e.runtime.Mark("certificate_relays_failed")
		state.awaited = 0
		state.directUntil = now + directTimeouts*e.committee.BaseTimeout
		e.runtime.Broadcast(e.highestCertificate)
	}
}
