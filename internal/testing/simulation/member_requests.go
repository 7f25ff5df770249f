package simulation

import (
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
)

// The methods in this file submit, once and through a running origin, what a member may send without a vote. They
// need Config.HasOperators.

// AnnounceAddress submits a new peer address of member. The error is a refusal by origin.
func (s *Simulation) AnnounceAddress(member, origin protocol.MemberID) error {
	const portCount = 65535
	entry := protocol.Member{PeerAddress: fmt.Sprint("peer:", 1+s.operatorSession%portCount), ClientAddress: "client:1"}
	return s.submitOwnChange(origin, &governance.Change{Kind: governance.KindAnnounce, Member: member, Entry: entry})
}

// RotateOwnKeys submits the successor of each key of member. The error is a refusal by origin.
func (s *Simulation) RotateOwnKeys(member, origin protocol.MemberID) error {
	change := &governance.Change{Member: member}
	s.setRotation(change)
	return s.submitOwnChange(origin, change)
}

func (s *Simulation) submitOwnChange(origin protocol.MemberID, change *governance.Change) error {
	_, err := s.submitOnce(origin, s.newActionRequests(change.Member, governance.Action{Change: change, Lifetime: time.Hour}))
	return err
}

// SubmitNoOps submits count requests of member for a session that does not exist, each with the maximum number of empty
// instructions. They execute nothing and have the highest weight for their size. It returns the number that origin admitted.
func (s *Simulation) SubmitNoOps(member, origin protocol.MemberID, count int) (int, error) {
	const unusedSession = 1 << 40
	request := &protocol.Request{
		Key: slices.Max(s.Committee.ListClientKeys(member)), Session: unusedSession, Number: 1,
		InstructionCount: protocol.MaxRequestInstructions, Payload: make([]byte, protocol.MaxRequestInstructions),
	}
	request.Sign(s.Committee, plainKey(s.Committee.ClientKeys[request.Key].PublicKey))
	return s.submitOnce(origin, slices.Repeat([]*protocol.Request{request}, count))
}

// submitOnce passes requests, which have one key, through the frontend of origin.
func (s *Simulation) submitOnce(origin protocol.MemberID, requests []*protocol.Request) (int, error) {
	target := s.processes[origin].getListener()
	if target == nil || target.isPaused || len(requests) > 0 && !target.acceptsClientKey(requests[0].Key) {
		return 0, fmt.Errorf("origin %d is stopped or paused, or does not accept the client key", origin)
	}
	return target.node.SubmitRequests(requests)
}
