package byzantine

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Coalition is an adaptive adversary: Byzantine replicas that share their memory, see all traffic and follow rules
// that change with the phase of a schedule. All of its Byzantine replicas run on one goroutine.
type Coalition struct {
	rules     []Rule
	rejoiners []protocol.MemberID
	// phaseStarts holds the start time of each phase that has begun, on the clock of recorder.
	phaseStarts []time.Duration
	active      []*Rule
	// recorder is the first Byzantine replica. It records and replays messages, and must not restart.
	recorder *Replica
	hedges   hedgeEstimator
	recorded [protocol.KindCount]messageLog
	members  []*Replica
	floods   floodSource
	// proposedEpoch is the highest epoch that a proposed change would begin.
	proposedEpoch protocol.Epoch
}

// NewCoalition returns a coalition that behaves correctly until EnterNextPhase.
func NewCoalition(rules []Rule, rejoiners []protocol.MemberID) *Coalition {
	return &Coalition{rules: rules, rejoiners: rejoiners, hedges: hedgeEstimator{}}
}

// ListBehaviors returns the behaviors that the rules name, which each Byzantine replica needs in Config.Behaviors.
func (c *Coalition) ListBehaviors() []string {
	return slices.DeleteFunc(ListBehaviors(), func(name string) bool { return !c.hasAction(name) })
}

func (c *Coalition) hasAction(action string) bool {
	return slices.ContainsFunc(c.rules, func(rule Rule) bool { return rule.Action == action })
}

func (c *Coalition) isActive(action string) bool {
	if c.floods.isStopped && IsDownloadBehavior(action) {
		return false
	}
	return slices.ContainsFunc(c.active, func(rule *Rule) bool { return rule.Action == action })
}

// EnterNextPhase begins phase 0 at its first call, and the following phase at each later one.
func (c *Coalition) EnterNextPhase() {
	if c.recorder == nil {
		return
	}
	phase := len(c.phaseStarts)
	c.phaseStarts, c.active = append(c.phaseStarts, c.recorder.Now()), nil
	if phase == 0 && c.hasAction(ActionReplay) {
		c.collectCertificates()
	}
	for index := range c.rules {
		if rule := &c.rules[index]; rule.FirstPhase <= phase && phase <= rule.LastPhase {
			c.active = append(c.active, rule)
			if rule.Action == ActionReplay && rule.FirstPhase == phase {
				c.startReplay(rule)
			}
			if rule.Action == ActionFlood && rule.FirstPhase == phase {
				c.startFlood(rule)
			}
		}
	}
}

// ObserveMessage shows the coalition a message at the moment that any replica sends it.
func (c *Coalition) ObserveMessage(from, to protocol.MemberID, message protocol.Message) {
	if c.recorder == nil {
		return
	}
	if request, ok := message.(protocol.FetchMessage); ok && !isResponse(message) && c.recorder.isCorrect(from) {
		c.hedges.observeRequest(c.recorder.Now(), from, request, !c.recorder.isCorrect(to))
	}
	if isResponse(message) && !c.recorder.isCorrect(from) {
		c.hedges.getModel(to).closeRequest(message.(protocol.FetchMessage))
	}
	if proposal, ok := message.(*protocol.Proposal); ok && proposal.Block.Change != nil && proposal.Block.Epoch == c.recorder.Committee.Epoch {
		c.proposedEpoch = proposal.Block.Epoch + 1
	}
	if c.hasAction(ActionFlood) && c.recorder.isCorrect(from) {
		c.floods.observeMessage(message)
	}
	if from == c.recorder.Self || to == c.recorder.Self {
		c.recordMessage(message)
	}
}

// GetLongestHedgeDelay returns the longest time for which a correct replica has waited for a Byzantine replica's response
// without repeating its request.
func (c *Coalition) GetLongestHedgeDelay() (longest time.Duration) {
	for _, model := range c.hedges {
		longest = max(longest, model.longestHedgeDelay)
	}
	return longest
}

func (c *Coalition) meetsCondition(rule *Rule, b *Replica) bool {
	switch rule.When {
	case WhenLeading, WhenFollowing:
		return b.isCorrect(b.Committee.Leader(b.status.EnteredView)) == (rule.When == WhenFollowing)
	case WhenEpochEnds:
		return c.proposedEpoch > b.Committee.Epoch
	default:
		return true
	}
}

func (c *Coalition) selectsPeer(rule *Rule, b *Replica, peer protocol.MemberID) bool {
	switch {
	case !b.isCorrect(peer) || !c.meetsCondition(rule, b):
		return false
	case rule.Peers == PeersMinority:
		return b.isAmongFirst(b.Committee.MaxFaulty(), peer)
	case rule.Peers == PeersRejoiners || rule.Peers == PeersOthers:
		return slices.Contains(c.rejoiners, peer) == (rule.Peers == PeersRejoiners)
	case rule.Peers == PeersLeader || rule.Peers == PeersFollowers:
		return (peer == b.Committee.Leader(b.status.EnteredView)) == (rule.Peers == PeersLeader)
	}
	return true
}

// addByzantineReplica returns the behavior with which b follows the rules.
func (c *Coalition) addByzantineReplica(b *Replica) behavior {
	if c.recorder == nil {
		c.recorder = b
	}
	c.members = append(c.members, b)
	ownBatches := map[protocol.Hash]*protocol.Batch{}
	send := func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if batch, ok := message.(*protocol.Batch); ok {
			ownBatches[batch.Digest] = batch
		}
		b.lastSent[message.Kind()] = message
		c.applyRules(b, to, message, forward)
	}
	accept := func(from protocol.MemberID, message protocol.Message) bool {
		isIgnored := slices.ContainsFunc(c.active, func(rule *Rule) bool {
			// Colluders would otherwise pass on what every Byzantine replica is to ignore.
			return rule.Action == ActionIgnore && rule.selectsMessage(message) && (rule.Peers == PeersAll && c.meetsCondition(rule, b) || c.selectsPeer(rule, b, from))
		})
		request, isBatchRequest := message.(*protocol.BatchRequest)
		return !isIgnored && (!isBatchRequest || !b.serveBatches(from, request, ownBatches))
	}
	return behavior{send: send, accept: accept}
}

// serveBatches answers request if batches holds all that it names. The node does not learn of that, so it
// keeps proposing its own batches before they are acknowledged.
func (b *Replica) serveBatches(to protocol.MemberID, request *protocol.BatchRequest, batches map[protocol.Hash]*protocol.Batch) bool {
	response := &protocol.BatchResponse{FetchID: request.FetchID}
	for _, location := range request.Locations {
		if batches[location.Digest] == nil {
			return false
		}
		response.Batches = append(response.Batches, batches[location.Digest])
	}
	b.Send(to, response)
	return true
}

func (c *Coalition) applyRules(b *Replica, to protocol.MemberID, message protocol.Message, forward sendFunc) {
	var delay time.Duration
	var adaptive *Rule
	for _, rule := range c.active {
		if !rule.selectsMessage(message) || !c.selectsPeer(rule, b, to) {
			continue
		}
		switch status, isStatus := message.(*protocol.Status); {
		case rule.Action == ActionWithhold:
			return
		case rule.Action == ActionDelay:
			delay += rule.getDelay()
		case rule.Action == ActionAdaptDelay && isResponse(message):
			adaptive = rule
		case rule.Action == ActionTruncate && isResponse(message):
			message = truncateResponse(message)
		case rule.Action == ActionFalsify && isStatus:
			message = rule.falsifyStatus(*status, c.recorder.Now()-c.phaseStarts[rule.FirstPhase])
		}
	}
	switch {
	case adaptive != nil:
		c.hedges.delayResponse(c.recorder, adaptive, to, message.(protocol.FetchMessage), func() { forward(to, message) })
	case delay > 0:
		b.After(delay, func() { forward(to, message) })
	default:
		forward(to, message)
	}
}
