package session

import (
	"errors"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/testing/require"
)

// changeCommittee moves the session to the next epoch, whose configuration edit has changed.
func (c *modelClient) changeCommittee(edit func(*protocol.Configuration)) {
	m, next := c.model, c.model.committee.NewSuccessor()
	edit(&next)
	m.committee = m.committee.GetNext(&protocol.Block{Change: &protocol.EpochChange{Next: next}})
	for len(m.behaviors) < next.MemberCount() {
		m.behaviors, c.subscribed = append(m.behaviors, behavior{}), append(c.subscribed, 0)
	}
	c.session.SetCommittee(m.now, m.committee)
	c.advance()
}

// submitUnansweredCall returns a call of 5 replicas, f = 1, that only replica 4 has answered.
func submitUnansweredCall(t *testing.T) (*model, *modelClient, *Call) {
	m := newModel(t, 5, 1)
	c := m.addClient(nil)
	m.runFor(20 * millisecond)
	m.behaviors = []behavior{{isMute: true}, {isMute: true}, {isMute: true}, {isMute: true}, {}}
	call := c.submit()
	m.runFor(time.Second)
	return m, c, call
}

func TestOnlyRepliesOfCurrentVotersAndKeysCount(t *testing.T) {
	for name, test := range map[string]struct {
		edit    func(*protocol.Member)
		isSaved bool
	}{
		"unchanged":   {func(*protocol.Member) {}, true},
		"retired":     {func(member *protocol.Member) { member.Role = protocol.RoleRetired }, false},
		"observer":    {func(member *protocol.Member) { member.Role = protocol.RoleObserver }, false},
		"key rotated": {func(member *protocol.Member) { member.ReplicaKey[0]++ }, false},
	} {
		t.Run(name, func(t *testing.T) {
			m, c, call := submitUnansweredCall(t)
			c.changeCommittee(func(next *protocol.Configuration) { test.edit(&next.Members[4]) })
			m.behaviors[3].isMute = false
			c.deliverReplies(4, m.recentReplies)
			m.runFor(5 * time.Second)
			if isSaved := call.Reply != nil; isSaved != test.isSaved {
				t.Fatalf("saved is %t after the replies of replicas 3 and 4, expected %t", isSaved, test.isSaved)
			}
			m.behaviors[2].isMute = false
			c.requireAllSaved(10 * time.Second)
		})
	}
}

func TestLargerCommitteeNeedsMoreReplies(t *testing.T) {
	m, c, call := submitUnansweredCall(t)
	c.changeCommittee(func(next *protocol.Configuration) {
		next.Members = append(next.Members, protocol.Member{Role: protocol.RoleVoter}, protocol.Member{Role: protocol.RoleVoter})
	})
	c.setConnected(5, true)
	if m.runFor(5 * time.Second); call.Reply != nil {
		t.Fatal("2 replies of 7 voters saved the call, expected 3")
	}
	c.setConnected(6, true)
	c.requireAllSaved(10 * time.Second)
}

func TestSessionLeavesARetiredOriginAtOnce(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	m.behaviors[0].withholds = true
	c.changeCommittee(func(next *protocol.Configuration) { next.Members[0].Role = protocol.RoleObserver })
	c.offerLoad(20 * time.Second)
	c.requireAllSaved(20 * millisecond)
	if count := c.session.GetStatistics().OriginFailures; count > 0 {
		t.Fatalf("%d origins failed, expected 0", count)
	}
}

func TestHedgeTargetMayRetire(t *testing.T) {
	m, c := startLoadedClient(t, 1)
	m.stalledUntil = m.now + time.Second
	c.offerLoad(50 * millisecond)
	if !c.session.hedging.hasTarget {
		t.Fatal("no request has been hedged, expected one")
	}
	c.changeCommittee(func(next *protocol.Configuration) {
		next.Members[c.session.hedging.target].Role = protocol.RoleObserver
	})
	c.requireAllSaved(1100 * millisecond)
}

func TestRetiredClientKeyEndsTheSession(t *testing.T) {
	_, c, call := submitUnansweredCall(t)
	c.changeCommittee(func(next *protocol.Configuration) { next.ClientKeys[0].IsRetired = true })
	if !errors.Is(call.Err, ErrOutcomeUnknown) || !errors.Is(c.session.Err(), ErrClosed) {
		t.Fatalf("call error is %v and session error is %v, expected an unknown outcome and a closed session", call.Err, c.session.Err())
	}
}

// A replica closes a connection that sends a request of another key.
func TestRequestSavedBehindAnUnansweredOneIsResentWithTheNewKey(t *testing.T) {
	const newKey = 1
	m, c, _ := submitUnansweredCall(t)
	c.session.sender.isStopAndWait = false
	saved := c.submit()
	m.runFor(10 * millisecond)
	for replica := range protocol.MemberID(2) {
		c.session.HandleReply(m.now, replica, &m.recentReplies[len(m.recentReplies)-1])
	}
	require.Equal(t, saved.confirmed.Status, protocol.ReplyExecuted)

	var sentKeys []protocol.KeyID
	c.session.config.Send = func(_ protocol.MemberID, message clientapi.Message) {
		if submit, isSubmit := message.(*clientapi.Submit); isSubmit {
			for _, request := range submit.Requests {
				sentKeys = append(sentKeys, request.Key)
			}
		}
	}
	c.session.sender.timeoutCount = 0
	c.session.HandleDisconnected(m.now, c.session.sender.origin)
	c.session.SetKey(newKey, nullSigner{}, m.sequence)
	c.advance()
	if expected := []protocol.KeyID{newKey, newKey}; !slices.Equal(sentKeys, expected) {
		t.Fatalf("the resent requests have keys %v, expected %v", sentKeys, expected)
	}
}
