package simulation

import (
	"errors"
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

// recentBlockCount is the number of blocks whose replies the frontend keeps for late subscribers.
const recentBlockCount = 256

// The frontend keeps up to queueWeightLimit for an overloaded node, and offers it again about every offerDelay.
const queueWeightLimit, offerDelay = 2 << 20, 4 * time.Millisecond

// clientConnection connects a client to an instance, and models that instance's frontend.
type clientConnection struct {
	client *client
	target *instance
	// submitArrival and replyArrival keep each direction in order.
	submitArrival, replyArrival time.Duration
	// subscribedSession is 0 while the client takes no replies.
	subscribedSession uint64
	refusedAttempt    *uint32
	// queued holds the submissions that wait for the credit of the node. The last arrived at queuedAt.
	queued   []*clientapi.Submit
	queuedAt time.Duration
}

// selectTarget returns the instance of replica to which the client can connect, or nil. Every other
// client uses the second process of a twin.
func (c *client) selectTarget(replica protocol.MemberID) *instance {
	s, p := c.simulation, c.simulation.processes[replica]
	if index := slices.Index(s.config.Twins, replica); index >= 0 && c.key%2 == 1 {
		p = s.processes[len(s.processes)-len(s.config.Twins)+index]
	}
	if p.isFaulty && c.key == 0 && s.config.AvoidFaultyOrigins || slices.Contains(s.config.ReplicasWithoutClients, replica) {
		return nil
	}
	if target := p.getListener(); target != nil && target.acceptsClientKey(c.signingKey) {
		return target
	}
	return nil
}

// refreshConnections tells the session which replicas have started or stopped.
func (c *client) refreshConnections() {
	for replica := range protocol.MemberID(c.committee.MemberCount()) {
		target := c.selectTarget(replica)
		if current := c.connections[replica]; current != nil && current.target != target {
			c.connections[replica] = nil
			c.session.HandleDisconnected(c.clock.getTime(c.simulation.Now()), replica)
		}
		if c.connections[replica] == nil && target != nil {
			c.connections[replica] = &clientConnection{client: c, target: target}
			c.session.HandleConnected(replica)
		}
	}
}

// enterEpoch moves the session to the latest epoch, and closes the connections to keys that it retires.
func (c *client) enterEpoch(now time.Duration) {
	latest := c.simulation.Committee
	if key, addedAfter := c.simulation.epochs.FindLatestKey(c.signingKey); key != c.signingKey {
		for replica, connection := range c.connections {
			if c.connections[replica] = nil; connection != nil {
				c.session.HandleDisconnected(now, protocol.MemberID(replica))
			}
		}
		c.signingKey = key
		c.session.SetKey(key, plainKey(latest.ClientKeys[key].PublicKey), addedAfter)
	}
	for replica, member := range c.committee.Members {
		if member.ReplicaKey != latest.Members[replica].ReplicaKey {
			c.connections[replica] = nil
		}
	}
	c.committee = latest
	c.session.SetCommittee(now, latest)
}

func (s *Simulation) refreshClients() {
	for _, c := range s.clients {
		if c.session != nil {
			c.updateSession(func(now time.Duration) {
				c.enterEpoch(now)
				c.refreshConnections()
			})
		}
	}
}

func (c *client) sendMessage(replica protocol.MemberID, message clientapi.Message) {
	s, connection := c.simulation, c.connections[replica]
	if submit, isSubmit := message.(*clientapi.Submit); isSubmit {
		c.signSubmissions(submit.Requests)
		if c.origin = replica; s.drawEvent(s.network.conditions.LossRate) {
			return
		}
	}
	connection.submitArrival = max(connection.submitArrival, s.Now()+s.network.conditions.Delay.Min)
	connection.target.After(connection.submitArrival-s.Now(), func() { connection.handleMessage(message) })
}

func (n *clientConnection) handleMessage(message clientapi.Message) {
	switch typed := message.(type) {
	case *clientapi.Subscribe:
		n.subscribedSession = typed.Session
		n.sendReplies(slices.Concat(n.target.recentReplies...), typed.FirstNumber)
	case *clientapi.Unsubscribe:
		n.subscribedSession = 0
	case *clientapi.Submit:
		n.queueSubmit(typed)
	}
}

// queueSubmit refuses submit if queueWeightLimit already waits behind the submission that is being offered.
func (n *clientConnection) queueSubmit(submit *clientapi.Submit) {
	weight := 0
	for _, queued := range n.queued[min(1, len(n.queued)):] {
		weight += protocol.Run(queued.Requests).Weight()
	}
	switch {
	case n.refusedAttempt != nil && *n.refusedAttempt == submit.Attempt:
	case weight >= queueWeightLimit:
		n.refuseSubmit(submit, true)
	default:
		n.queuedAt, n.refusedAttempt = n.client.simulation.Now(), nil
		if n.queued = append(n.queued, new(*submit)); len(n.queued) == 1 {
			n.offerQueued()
		}
	}
}

func (n *clientConnection) offerQueued() {
	if s := n.client.simulation; len(n.queued) > 1 && s.Now()-n.queuedAt > clientapi.GetIdleStreamTimeout(s.Committee) {
		n.expireQueued()
	}
	for ; len(n.queued) > 0; n.queued = n.queued[1:] {
		if !n.offerSubmit(n.queued[0]) {
			n.target.After(offerDelay, n.offerQueued)
			return
		}
	}
}

// expireQueued refuses all queued submissions but the first, in the attempt that the session has reached if it has stayed.
func (n *clientConnection) expireQueued() {
	header := clientapi.SubmitHeader{FirstNumber: math.MaxUint64}
	for _, submit := range n.queued[1:] {
		header.Attempt, header.FirstNumber = submit.Attempt, min(header.FirstNumber, submit.Requests[0].Number)
	}
	if n.refusedAttempt != nil {
		header.Attempt = max(header.Attempt, *n.refusedAttempt+1)
	}
	n.queued = n.queued[:1]
	n.sendRefusal(&clientapi.Refusal{SubmitHeader: header, IsOverloaded: true})
}

// offerSubmit removes the requests that the node admits from submit, and reports false if the rest must wait.
func (n *clientConnection) offerSubmit(submit *clientapi.Submit) bool {
	c, s := n.client, n.client.simulation
	if !n.target.acceptsClientKey(submit.Requests[0].Key) {
		return true
	}
	acceptedCount, err := n.target.node.SubmitRequests(submit.Requests)
	c.recordAdmissions(n.target.process.replica, submit.Requests[:acceptedCount])
	if s.config.Trace != nil {
		s.tracef("client %d submits %d requests from number %d to %d: %d accepted, error %v",
			c.key, len(submit.Requests), submit.FirstNumber, n.target.process.address, acceptedCount, err)
	}
	for _, p := range s.processes {
		if p.isForgingReplies() {
			p.instance.publishReplies(p.instance.byzantineReplica.ForgeReplies(submit.Requests))
		}
	}
	if submit.Requests = submit.Requests[acceptedCount:]; errors.Is(err, node.ErrOverloaded) {
		return false
	}
	if err != nil {
		n.refuseSubmit(submit, false)
	} else {
		n.sendSchedule(submit.SubmitHeader)
	}
	return true
}

func (n *clientConnection) sendSchedule(header clientapi.SubmitHeader) {
	schedule := &clientapi.Schedule{SubmitHeader: header}
	schedule.Delay, schedule.Interval = n.target.node.GetSubmitTime()
	n.deliverEvent(func(time.Duration) { n.client.session.HandleSchedule(n.target.process.replica, schedule) })
}

func (n *clientConnection) refuseSubmit(submit *clientapi.Submit, isOverloaded bool) {
	refusal := &clientapi.Refusal{SubmitHeader: submit.SubmitHeader, IsOverloaded: isOverloaded}
	refusal.FirstNumber, n.refusedAttempt = submit.Requests[0].Number, &submit.Attempt
	n.sendRefusal(refusal)
}

func (n *clientConnection) sendRefusal(refusal *clientapi.Refusal) {
	c := n.client
	n.deliverEvent(func(now time.Duration) {
		c.freezeClock(0)
		c.session.HandleRefusal(now, n.target.process.replica, refusal)
	})
}

// publishReplies sends the replies of one block to their subscribers.
func (i *instance) publishReplies(replies []protocol.Reply) {
	i.recentReplies = append(i.recentReplies[max(0, len(i.recentReplies)+1-recentBlockCount):], replies)
	for _, c := range i.simulation.clients {
		if c.session == nil {
			continue
		}
		if connection := c.connections[i.process.replica]; connection != nil && connection.target == i {
			connection.sendReplies(replies, 0)
		}
	}
}

func (n *clientConnection) sendReplies(replies []protocol.Reply, firstNumber uint64) {
	c, s := n.client, n.client.simulation
	var selected []*protocol.Reply
	for index := range replies {
		if reply := &replies[index]; reply.Key == c.signingKey && reply.Session == n.subscribedSession && reply.Number >= firstNumber {
			selected = append(selected, reply)
		}
	}
	if len(selected) == 0 || s.drawEvent(s.network.conditions.LossRate) {
		return
	}
	n.deliverEvent(func(now time.Duration) {
		for _, reply := range selected {
			c.session.HandleReply(now, n.target.process.replica, reply)
		}
	})
}

func (n *clientConnection) deliverEvent(handleEvent func(now time.Duration)) {
	c, s := n.client, n.client.simulation
	n.replyArrival = max(n.replyArrival, s.Now()+s.drawLatency(s.network.conditions.Delay))
	s.After(n.replyArrival-s.Now(), func() {
		if c.connections[n.target.process.replica] == n {
			c.updateSession(handleEvent)
		}
	})
}
