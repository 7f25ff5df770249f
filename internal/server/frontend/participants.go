package frontend

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// Budgets of one participant. They are small, because thousands may be faulty. Beyond them, all participants together
// have the input rate of one member.
const (
	participantSubscriptionLimit = 64
	// participantFrameSize holds a Submit that has reached protocol.MaxParticipantRequestSize, and one more request.
	participantFrameSize                      = 32 << 10
	participantInputRate                      = 32 << 10
	participantInputBurst                     = 1 << 20
	participantQueryLimit                     = 16
	participantTurnWeight                     = 16 << 10
	minParticipantConnections                 = 3
	maxParticipantConnections                 = 8
	participantQueuesLimit, sharedOutputLimit = 32 << 20, 64 << 20
	// maxDeferredParticipants bounds the participants whose requests are offered to a node that is overloaded.
	maxDeferredParticipants = 8
	// keyCheckInterval is the time after which the connections of a retired key are closed.
	keyCheckInterval = 100 * time.Millisecond
)

// participantGroup holds what the participants share. It is safe for concurrent use.
type participantGroup struct {
	counters  *Counters
	admission *admission
	input     *rate.Limiter
	output    *outputBudget

	mutex sync.Mutex
	// members holds those that have connected, by index.
	members map[int]*member
}

func newParticipantGroup(f *Frontend) *participantGroup {
	admission := newAdmission(&f.config, &f.Counters, f.getEpochs)
	admission.turnWeight, admission.maxDeferredCount, admission.totalWeightLimit = participantTurnWeight, maxDeferredParticipants, participantQueuesLimit
	return &participantGroup{
		counters: &f.Counters, admission: admission, input: rate.NewLimiter(inputRate, inputBurst),
		output: newOutputBudget(&f.Counters, sharedOutputLimit), members: map[int]*member{},
	}
}

// getMember returns the budgets of the participant of key.
func (g *participantGroup) getMember(key protocol.KeyID, connectionLimit int) *member {
	index, _ := key.LocateParticipant()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.members[index] == nil {
		g.members[index] = &member{
			counters: g.counters, admission: g.admission, output: g.output, subscriptionLimit: participantSubscriptionLimit,
			input: g.input, reservedInput: rate.NewLimiter(participantInputRate, participantInputBurst), readSize: semaphore.NewWeighted(participantFrameSize),
			queries: newQueryQueue(participantQueryLimit), archiveQueries: newQueryQueue(participantQueryLimit), connections: map[*connection]struct{}{},
		}
	}
	g.members[index].setConnectionLimit(connectionLimit)
	return g.members[index]
}

func (g *participantGroup) listMembers() (members []*member) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, m := range g.members {
		members = append(members, m)
	}
	return members
}

func (f *Frontend) getParticipants() *protocol.Participants {
	if f.config.GetParticipants == nil {
		return nil
	}
	return f.config.GetParticipants()
}

// findKey returns the number of publicKey, if that is the client or gateway key of a member and is in force.
func (f *Frontend) findKey(publicKey signing.PublicKey) (key protocol.KeyID, isInForce bool) {
	if key, isInForce = f.membership.Load().keyIDs[publicKey]; isInForce {
		return key, true
	}
	return f.getParticipants().FindKey(publicKey)
}

// isKeyRetired reports whether the key of c has ceased to be in force since its handshake.
func (f *Frontend) isKeyRetired(c *connection) bool {
	if c.key.IsParticipant() {
		return !f.getParticipants().IsKeyInForce(c.key, &c.publicKey)
	}
	return f.getEpochs().Latest().IsKeyRetired(c.key)
}

// getMember returns the budgets of the member of key.
func (f *Frontend) getMember(key protocol.KeyID) *member {
	current := f.membership.Load()
	if !key.IsParticipant() {
		return current.members[current.epochs.Latest().GetKeyOwner(key)]
	}
	share := listener.GetLimits(current.epochs).ClientConnections / max(len(f.getParticipants().ListEntries()), 1)
	return f.participants.getMember(key, min(max(share, minParticipantConnections), maxParticipantConnections))
}

// closeRetiredParticipants closes the connections of keys that execution has retired, until ctx ends.
func (f *Frontend) closeRetiredParticipants(ctx context.Context) {
	ticker := time.NewTicker(keyCheckInterval)
	defer ticker.Stop()
	var checked *protocol.Participants
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if current := f.getParticipants(); current != checked {
			checked = current
			for _, m := range f.participants.listMembers() {
				m.closeConnections(f.isKeyRetired)
			}
		}
	}
}
