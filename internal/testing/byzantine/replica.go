// Package byzantine turns a real node into a faulty one for tests. A Replica wraps the node's
// Environment and holds its key; each behavior rewrites, drops or adds messages. Behaviors compose,
// and are deterministic for a seed. Nothing here is linked into the product.
package byzantine

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

const (
	defaultMessageRate     = 1000
	activationPollInterval = 20 * time.Millisecond
)

// Config describes one Byzantine replica.
type Config struct {
	Identity protocol.Identity
	// FindSigner, if set, returns the private half of a replica key of a later epoch.
	FindSigner func(signing.PublicKey) signing.Signer
	// Behaviors are names from ListBehaviors. Outgoing messages pass through them in this order.
	Behaviors []string
	// Colluders are the other Byzantine replicas. Byzantine replicas with equal sets choose the same targets.
	Colluders []protocol.MemberID
	// CensoredMember is the member whose requests the censor behavior excludes.
	CensoredMember protocol.MemberID
	// MessageRate is the number of messages per second that sync-storm, frame-leader and the floods
	// send to a replica; flood-batches, whose batches are large, sends a tenth as many. The default is 1000.
	MessageRate int
	// Timeout is the view timeout that delaying behaviors stay within. The default is the cluster's.
	Timeout time.Duration
	Seed    uint64
	// IsActivated, if set, says whether a behavior is in effect at present. It is polled on the loop.
	IsActivated func(behavior string) bool
	// Coalition, if set, activates the behaviors instead, and applies its rules to what they send.
	Coalition *Coalition
	// OnFirstAction, if set, is called once for each behavior that has changed, dropped or added a message.
	OnFirstAction func(behavior string)
}

// sendFunc sends a message to one replica.
type sendFunc func(to protocol.MemberID, message protocol.Message)

// behavior is one kind of misbehavior. Every hook is optional and runs on the loop.
type behavior struct {
	name     string
	isActive *atomic.Bool
	start    func()
	// send replaces the sending of one of the node's messages. It must not modify the message.
	send func(to protocol.MemberID, message protocol.Message, forward sendFunc)
	// accept sees each incoming message and reports whether the node receives it.
	accept func(from protocol.MemberID, message protocol.Message) bool
}

var behaviorConstructors = map[string]func(*Replica) behavior{
	"sync-storm":          newSyncStorm,
	"false-status":        newFalseStatus,
	"false-probes":        newFalseProbes,
	"forge-certificates":  newCertificateForger,
	"replay-certificates": newCertificateReplayer,
	"equivocate":          newEquivocator,
	"split-new-view":      newNewViewSplitter,
	"exclude-replicas":    newReplicaExcluder,
	"censor":              newCensor,
	"mute-leader":         newMuteLeader,
	"slow-leader":         newSlowLeader,
	"withhold-batches":    newBatchWithholder,
	"half-send-batches":   newBatchHalfSender,
	"conflicting-batches": newConflictingBatchSender,
	"flood-batches":       newBatchFlooder,
	"flood-incarnations":  newIncarnationFlooder,
	"frame-leader":        newLeaderFramer,
	"forge-requests":      newRequestForger,
	"corrupt-server":      newCorruptServer,
	"trickle-server":      newTrickleServer,
	"stall-server":        newStallServer,
	"withhold-votes":      newVoteWithholder,
	"double-vote":         newDoubleVoter,
	"false-votes":         newFalseVoter,
	"false-claims":        newFalseClaimer,
	"invalid-proposals":   newInvalidProposer,
	"mutate-messages":     newMessageMutator,
	"flood-requests":      newRequestFlooder,
	downloadState:         newDownloader(protocol.KindChunkRequest),
	downloadHistory:       newDownloader(protocol.KindHistoryRequest),
	"flood-recoveries":    newRecoveryFlooder,
	"forge-epochs":        newEpochForger,
	"withhold-epochs":     newEpochWithholder,
	"extend-epoch":        newEpochExtender,
	"retired-keys":        newRetiredKeySigner,
	"false-relay":         newFalseRelay,
	"abuse-relays":        newRelayAbuser,
	"false-placement":     newFalsePlacement,
	"false-clock":         newFalseClock,
	"freeze-time":         newTimeFreezer,
	"false-replies":       newFalseReplier,
}

// ListBehaviors returns the names of all behaviors in ascending order.
func ListBehaviors() []string { return slices.Sorted(maps.Keys(behaviorConstructors)) }

// Replica is the Environment of a faulty node.
type Replica struct {
	environment.Environment
	protocol.Identity

	// previousIdentity is that of the epoch before, or of the first.
	previousIdentity protocol.Identity
	config           Config
	random           *rand.Rand
	behaviors        []behavior
	// activity says, by name, which behaviors are in effect.
	activity map[string]*atomic.Bool
	// actionReporters calls Config.OnFirstAction once, by behavior name.
	actionReporters map[string]func()
	// startingBehavior names the behavior whose start hook is running.
	startingBehavior string
	// sendFiltered passes a message through every send hook. It is nil if there is none.
	sendFiltered   sendFunc
	submitRequests func([]*protocol.Request) (int, error)
	// correctReplicas are the voters that do not collude, in ascending order.
	correctReplicas []protocol.MemberID
	// status is the last true status of the node.
	status protocol.Status
	// lastSent holds the last message of each kind, if the replica is in a Coalition.
	lastSent [protocol.KindCount]protocol.Message
	// viewChanges holds the last VIEW-CHANGE received from each replica.
	viewChanges []*protocol.ViewChange
}

// New returns a Byzantine replica that acts through inner.
func New(inner environment.Environment, config Config) (*Replica, error) {
	config.MessageRate = cmp.Or(config.MessageRate, defaultMessageRate)
	config.Timeout = cmp.Or(config.Timeout, config.Identity.Committee.BaseTimeout)
	if config.Coalition != nil {
		config.IsActivated = config.Coalition.isActive
	}
	byzantineReplica := &Replica{
		Environment: inner, Identity: config.Identity, config: config,
		random:           rand.New(rand.NewPCG(config.Seed, uint64(config.Identity.Self))),
		previousIdentity: config.Identity, actionReporters: map[string]func(){}, activity: map[string]*atomic.Bool{},
	}
	byzantineReplica.setCommittee(byzantineReplica.Committee)
	for _, name := range config.Behaviors {
		newBehavior, found := behaviorConstructors[name]
		if !found {
			return nil, fmt.Errorf("behavior %q is unknown, expected one of %s", name, strings.Join(ListBehaviors(), ", "))
		}
		created := newBehavior(byzantineReplica)
		created.name, created.isActive = name, new(atomic.Bool)
		created.isActive.Store(config.IsActivated == nil)
		byzantineReplica.activity[name] = created.isActive
		byzantineReplica.behaviors = append(byzantineReplica.behaviors, created)
		if config.OnFirstAction != nil {
			byzantineReplica.actionReporters[name] = sync.OnceFunc(func() { config.OnFirstAction(name) })
		}
	}
	if config.Coalition != nil {
		rules := config.Coalition.addByzantineReplica(byzantineReplica)
		rules.isActive = new(atomic.Bool)
		rules.isActive.Store(true)
		byzantineReplica.behaviors = append(byzantineReplica.behaviors, rules)
	}
	byzantineReplica.chainSendHooks()
	return byzantineReplica, nil
}

// recordAction notes that a behavior has deviated from the protocol. It is safe for concurrent use.
func (b *Replica) recordAction(name string) {
	if reportAction, found := b.actionReporters[name]; found {
		reportAction()
	}
}

func (b *Replica) chainSendHooks() {
	next := b.Environment.Send
	for _, current := range slices.Backward(b.behaviors) {
		if current.send != nil {
			forward := next
			next = func(to protocol.MemberID, message protocol.Message) {
				if !current.isActive.Load() {
					forward(to, message)
					return
				}
				isUnchanged := false
				current.send(to, message, func(to protocol.MemberID, forwarded protocol.Message) {
					isUnchanged = forwarded == message
					forward(to, forwarded)
				})
				if !isUnchanged {
					b.recordAction(current.name)
				}
			}
			b.sendFiltered = next
		}
	}
}

// Start begins the behaviors that act on their own. Call it on the loop after the node has started,
// with the node's SubmitRequests method.
func (b *Replica) Start(submitRequests func([]*protocol.Request) (int, error)) {
	b.submitRequests = submitRequests
	if b.config.IsActivated != nil && len(b.config.Behaviors) > 0 {
		b.pollActivation()
	}
	for _, current := range b.behaviors {
		if current.start != nil {
			b.startingBehavior = current.name
			current.start()
		}
	}
}

func (b *Replica) pollActivation() {
	for index, name := range b.config.Behaviors {
		b.behaviors[index].isActive.Store(b.config.IsActivated(name))
	}
	b.After(activationPollInterval, b.pollActivation)
}

// AcceptMessage shows the Byzantine replica an incoming message and reports whether the node should receive it.
// Call it on the loop.
func (b *Replica) AcceptMessage(from protocol.MemberID, message protocol.Message) bool {
	if viewChange, ok := message.(*protocol.ViewChange); ok && viewChange.Claim.Signer == from && b.Committee.IsVoter(from) {
		b.viewChanges[from] = viewChange
	}
	accepted := true
	for _, current := range b.behaviors {
		if current.accept != nil && current.isActive.Load() && !current.accept(from, message) {
			b.recordAction(current.name)
			accepted = false
		}
	}
	return accepted
}

// Send implements environment.Environment.
func (b *Replica) Send(to protocol.MemberID, message protocol.Message) {
	if request, isRelayed := message.(*protocol.RelayRequest); isRelayed && b.sendFiltered != nil {
		// A correct relay would undo what the behaviors do to each copy of the batch.
		if to == request.Relay {
			b.Broadcast(request.Batch)
		}
		return
	}
	b.recordStatus(message)
	if b.sendFiltered == nil {
		b.Environment.Send(to, message)
		return
	}
	b.sendFiltered(to, message)
}

// Broadcast implements environment.Environment.
func (b *Replica) Broadcast(message protocol.Message, excluded ...protocol.MemberID) {
	b.recordStatus(message)
	if b.sendFiltered == nil {
		b.Environment.Broadcast(message, excluded...)
		return
	}
	for _, replica := range b.Committee.ListActive() {
		if replica != b.Self && !slices.Contains(excluded, replica) {
			b.sendFiltered(replica, message)
		}
	}
}

func (b *Replica) recordStatus(message protocol.Message) {
	if status, ok := message.(*protocol.Status); ok {
		b.status = *status
	}
}

func (b *Replica) getMessageInterval() time.Duration {
	return time.Second / time.Duration(b.config.MessageRate)
}

// repeatEvery runs action once per interval while the behavior is active, and catches up when timers fire
// late. Only start hooks call it.
func (b *Replica) repeatEvery(interval time.Duration, action func()) {
	const maxBacklog = time.Second
	due, name := b.Now()+interval, b.startingBehavior
	var runDue func()
	runDue = func() {
		now, isActive := b.Now(), b.activity[name].Load()
		for due = max(due, now-maxBacklog); due <= now; due += interval {
			if isActive {
				action()
				b.recordAction(name)
			}
		}
		b.After(due-now, runDue)
	}
	b.After(interval, runDue)
}

func (b *Replica) isCorrect(replica protocol.MemberID) bool {
	return replica != b.Self && !slices.Contains(b.config.Colluders, replica)
}

// isAmongFirst reports whether replica is one of the count lowest-numbered correct replicas.
func (b *Replica) isAmongFirst(count int, replica protocol.MemberID) bool {
	index, found := slices.BinarySearch(b.correctReplicas, replica)
	return found && index < count
}

// isInSecondGroup splits the correct replicas into two groups that receive different messages. The
// split depends on the view, so that each group is sometimes the larger one.
func (b *Replica) isInSecondGroup(view protocol.View, replica protocol.MemberID) bool {
	index, found := slices.BinarySearch(b.correctReplicas, replica)
	return found && (uint64(index)+uint64(view)/uint64(b.Committee.MemberCount()))%2 == 0
}

func (b *Replica) newRandomHash() (hash protocol.Hash) {
	for index := range hash {
		hash[index] = byte(b.random.Uint32())
	}
	return hash
}

// dropKinds returns a behavior that sends no message of kinds to the replicas that isTarget selects.
func dropKinds(isTarget func(protocol.MemberID) bool, kinds ...protocol.Kind) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if !slices.Contains(kinds, message.Kind()) || !isTarget(to) {
			forward(to, message)
		}
	}}
}

func isAnyReplica(protocol.MemberID) bool { return true }
