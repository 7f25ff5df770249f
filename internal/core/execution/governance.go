package execution

import (
	"errors"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
)

// GetCandidates returns the configurations that the members have decided on as the next epoch, or nil.
func (e *Executor) GetCandidates() *governance.Candidates { return e.state.governance.GetCandidates() }

func (e *Executor) getGovernanceContext() governance.Context {
	return governance.Context{Committee: e.state.committee, Time: e.state.time, Motions: motions{e}, UpdateParticipants: e.getParticipantUpdater()}
}

// executeAction returns the results of a protocol.RequestGovern.
func (e *Executor) executeAction(request *protocol.Request) []byte {
	return protocol.AppendItem(nil, protocol.Encode(new(e.state.governance.ExecuteRequest(e.getGovernanceContext(), request))))
}

// QueryGovernance answers an encoded governance.Query of member. It is safe for concurrent use with every
// other method.
func (e *Executor) QueryGovernance(member protocol.MemberID, encoded []byte) ([]byte, error) {
	var query governance.Query
	if err := protocol.Decode(encoded, &query); err != nil {
		return nil, err
	}
	// A listing describes up to a thousand motions, so it works on a copy and execution waits only for one at a time.
	e.mutex.Lock()
	state, context, reviewed := e.state.governance, e.getGovernanceContext(), &reviewedMotions{motions: motions{e}}
	e.mutex.Unlock()
	if committee := context.Committee; committee == nil || committee.Version < protocol.Version2 || !committee.IsActive(member) {
		return nil, errors.New("the replica has not reached a state of protocol version 2 with this member")
	}
	if query.ListsOfflineKeys {
		return protocol.Encode(new(state.GetOfflineKeys())), nil
	}
	context.Motions = reviewed
	reviews := state.AnswerQuery(context, member, &query)
	if reviewed.hasLostState {
		return nil, errStateNotLoaded
	}
	return protocol.Encode(&reviews), nil
}

// reviewedMotions is motions for a query, which does not hold the mutex and calls only DescribeMotion.
type reviewedMotions struct {
	motions
	// hasLostState is set if a Restore has failed during the query.
	hasLostState bool
}

func (m *reviewedMotions) DescribeMotion(member protocol.MemberID, words []string) (string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.state.committee == nil {
		m.hasLostState = true
		return "", errStateNotLoaded
	}
	return m.motions.DescribeMotion(member, words)
}

// motions implements governance.Motions.
type motions struct{ *Executor }

func (m motions) getMotionContext(member protocol.MemberID) application.Context {
	return application.Context{Sequence: uint64(m.state.sequence), Time: m.state.time.ToTime(), Version: int(m.state.committee.Version), Member: int(member)}
}

func (m motions) DescribeMotion(member protocol.MemberID, words []string) (description string, err error) {
	governed, isGoverned := m.application.(application.Governed)
	if !isGoverned {
		return "", errors.New("the application takes no motions")
	}
	describe := func() { description, err = governed.DescribeMotion(m.getMotionContext(member), slices.Clone(words)) }
	if m.recordFailure(callApplication("DescribeMotion", describe)) != nil {
		return "", ErrApplication
	}
	return description, err
}

func (m motions) ApplyMotion(member protocol.MemberID, words []string) {
	_ = m.recordFailure(callApplication("ApplyMotion", func() {
		m.application.(application.Governed).ApplyMotion(m.getMotionContext(member), slices.Clone(words))
	}))
}

func (m motions) GetMotionSubject(words []string) (subject string) {
	if classifier, isClassifier := m.application.(application.MotionClassifier); isClassifier {
		_ = m.recordFailure(callApplication("GetMotionSubject", func() { subject = classifier.GetMotionSubject(slices.Clone(words)) }))
	}
	return subject
}
