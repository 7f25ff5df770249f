package execution

import (
	"errors"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

// Limits of the participants' keys. They are low, because every capture encodes the sessions of thousands of keys.
const (
	// MaxSessionsPerParticipantKey replaces MaxSessionsPerKey.
	MaxSessionsPerParticipantKey = 16
	// All such keys together cache at most participantSharedBytes beyond participantReservedBytes each, and one key
	// at most participantCachedBytes.
	participantReservedBytes, participantSharedBytes, participantCachedBytes = 1 << 10, 4 << 20, 256 << 10
)

var errNoParticipantHost = errors.New("the application takes no participants")

// participantKeys holds the sessions of the participants.
type participantKeys struct {
	// keys is indexed by the distance from protocol.FirstParticipantKey.
	keys []keyState
	// sharedBytes is the sum of getSharedBytes.
	sharedBytes int
	// replaced lists the participants whose keys the current request has retired. It is empty between two requests.
	replaced []int
}

func (k *keyState) getSharedBytes() int { return max(k.cachedBytes-participantReservedBytes, 0) }

func (p *participantKeys) code(c *protocol.Codec, participants *protocol.Participants) {
	protocol.ListFunc(c, &p.keys, protocol.KeysPerParticipant*protocol.MaxParticipants, func(key *keyState) {
		key.code(c, protocol.Version5)
		if c.IsDecoding() {
			p.sharedBytes += key.getSharedBytes()
		}
	})
	if expected := protocol.KeysPerParticipant * len(participants.ListEntries()); c.IsDecoding() && len(p.keys) != expected {
		c.Fail("snapshot has %d keys of participants, expected %d", len(p.keys), expected)
	}
}

// closeReplacedSessions also forgets the highest session numbers, which the holder of a leaked key could have used
// up. No earlier request can execute again, because it names a retired public key.
func (p *participantKeys) closeReplacedSessions() {
	for _, index := range p.replaced {
		for slot := range protocol.KeysPerParticipant {
			key := &p.keys[protocol.GetParticipantKey(index, slot)-protocol.FirstParticipantKey]
			p.sharedBytes -= key.getSharedBytes()
			*key = keyState{lastExecutedSequence: key.lastExecutedSequence}
		}
	}
	p.replaced = nil
}

func cloneKeys(keys []keyState) []keyState {
	cloned := slices.Clone(keys)
	for index := range cloned {
		cloned[index].sessions = slices.Clone(keys[index].sessions)
	}
	return cloned
}

// executeParticipantRequest is executeRequest for the key of a participant.
func (e *Executor) executeParticipantRequest(request *protocol.Request, converted *application.Request, reply *protocol.Reply) bool {
	if !e.state.governance.GetParticipants().IsKeyInForce(request.Key, request.PublicKey) {
		reply.Status = protocol.ReplySessionClosed
		return false
	}
	all := &e.state.participantKeys
	key := &all.keys[request.Key-protocol.FirstParticipantKey]
	all.sharedBytes -= key.getSharedBytes()
	isExecuted := e.executeInSession(key, request, converted, reply)
	if limit := min(participantReservedBytes+participantSharedBytes-all.sharedBytes, participantCachedBytes); key.cachedBytes > limit {
		key.dropOldestReplies(limit)
	}
	all.sharedBytes += key.getSharedBytes()
	return isExecuted
}

// GetParticipants returns the participants after the last executed block. It is safe for concurrent use with every
// other method, and does not wait for execution.
func (e *Executor) GetParticipants() *protocol.Participants { return e.participants.Load() }

// GetLastLinkedSequence is that of application.ParticipantHost, after block executed. It is safe for concurrent use
// with every other method.
func (e *Executor) GetLastLinkedSequence(member protocol.MemberID) (last, executed protocol.Sequence, err error) {
	host, isHost := e.application.(application.ParticipantHost)
	if !isHost {
		return 0, 0, errNoParticipantHost
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.state.committee == nil {
		return 0, 0, errStateNotLoaded
	}
	err = e.recordFailure(callApplication("GetLastLinkedSequence", func() { last = protocol.Sequence(host.GetLastLinkedSequence(int(member))) }))
	return last, e.state.sequence, err
}

func (e *Executor) admitGenesisParticipants() error {
	if len(e.genesis.GenesisParticipants) == 0 {
		return nil
	}
	context := e.getGovernanceContext()
	if context.UpdateParticipants == nil {
		return errNoParticipantHost
	}
	e.state.governance.AdmitParticipants(context, e.genesis.GenesisParticipants)
	return nil
}

// getParticipantUpdater returns governance.Context.UpdateParticipants.
func (e *Executor) getParticipantUpdater() func(first, end int) {
	if _, isHost := e.application.(application.ParticipantHost); !isHost {
		return nil
	}
	return e.updateParticipants
}

func (e *Executor) updateParticipants(first, end int) {
	all, entries := &e.state.participantKeys, e.state.governance.GetParticipants().ListEntries()
	var changed []application.Participant
	for index := first; index < end; index++ {
		key := protocol.GetParticipantKey(index, 0)
		if int(key-protocol.FirstParticipantKey) < len(all.keys) {
			all.replaced = append(all.replaced, index)
		} else {
			all.keys = append(all.keys, make([]keyState, protocol.KeysPerParticipant)...)
		}
		changed = append(changed, application.Participant{
			Member: int(e.state.committee.GetKeyOwner(key)), ClientKey: int(key), Generation: len(entries[index].Generations) - 1,
			IsSuspended: entries[index].Status == protocol.ParticipantSuspended, IsRemoved: entries[index].Status == protocol.ParticipantRemoved,
		})
	}
	context := motions{e}.getMotionContext(0)
	_ = e.recordFailure(callApplication("UpdateParticipants", func() {
		e.application.(application.ParticipantHost).UpdateParticipants(context, changed)
	}))
}

// publishParticipants follows every change of the state.
func (e *Executor) publishParticipants() {
	e.state.participantKeys.closeReplacedSessions()
	e.participants.Store(e.state.governance.GetParticipants())
}
