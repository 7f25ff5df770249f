package nodescript

import (
	"encoding/binary"
	"slices"
	"sort"
	"strconv"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// allRecipients is the recipient of a broadcast in the transcript.
const allRecipients = "all"

// wallClockOrigin is the time of day at which the script's clock reads 0.
var wallClockOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// process is one run of the node, and implements its environment.Environment. Tasks take no time, and run in the
// order of their submission.
type process struct {
	script *script
	node   *node.Node
	// timers is sorted by ascending time.
	timers []timer
	tasks  []task
	// isLogBlocked keeps the tasks of environment.QueueLog from running.
	isLogBlocked bool
	// sentMessages keeps retransmissions out of the transcript.
	sentMessages map[sentMessage]bool
}

type timer struct {
	at       time.Duration
	callback func()
}

type task struct {
	queue      environment.Queue
	work, done func()
}

type sentMessage struct{ description, recipient string }

// runTasks runs tasks until none is ready, and checks the node's invariants around each.
func (p *process) runTasks() {
	isReady := func(t task) bool { return t.queue != environment.QueueLog || !p.isLogBlocked }
	for {
		require.NoError(p.script.t, p.node.CheckInvariants())
		index := slices.IndexFunc(p.tasks, isReady)
		if index < 0 {
			return
		}
		next := p.tasks[index]
		p.tasks = slices.Delete(p.tasks, index, index+1)
		next.work()
		if next.done != nil {
			next.done()
		}
	}
}

// runNextTimer advances the clock to the next timer and runs it. It reports false if none is due by deadline.
func (p *process) runNextTimer(deadline time.Duration) bool {
	if len(p.timers) == 0 || p.timers[0].at > deadline {
		return false
	}
	next := p.timers[0]
	p.timers = p.timers[1:]
	p.script.now = next.at
	next.callback()
	p.runTasks()
	return true
}

// deliverMessage queues message for the node. It passes the codec, so it is one that a real peer can send.
func (p *process) deliverMessage(from protocol.MemberID, message protocol.Message) {
	epoch, decoded, err := protocol.DecodeMessage(protocol.EncodeMessage(0, message))
	require.NoError(p.script.t, err)
	p.Submit(environment.QueueVerify, func() {}, func() { p.node.HandleMessage(from, epoch, decoded) })
}

func (p *process) recordMessage(message protocol.Message, recipient string) {
	description := p.script.describeMessage(message)
	isRetransmission := p.sentMessages[sentMessage{description, recipient}] || p.sentMessages[sentMessage{description, allRecipients}]
	if !isRetransmission {
		p.sentMessages[sentMessage{description, recipient}] = true
		p.script.transcript.addEvent(p.Now(), description, recipient)
	}
}

func (p *process) Now() time.Duration { return p.script.now }

func (p *process) ReadBootClock() time.Duration { return p.Now() }

func (p *process) ReadWallClock() protocol.Timestamp {
	return protocol.Timestamp(wallClockOrigin.Add(p.Now()).UnixNano())
}

func (p *process) After(delay time.Duration, callback func()) {
	at := p.Now() + max(delay, 0)
	index := sort.Search(len(p.timers), func(index int) bool { return p.timers[index].at > at })
	p.timers = slices.Insert(p.timers, index, timer{at: at, callback: callback})
}

func (p *process) Submit(queue environment.Queue, work, done func()) {
	p.tasks = append(p.tasks, task{queue: queue, work: work, done: done})
}

func (p *process) Sleep(time.Duration) {}

func (p *process) Send(to protocol.MemberID, message protocol.Message) {
	p.recordMessage(message, strconv.Itoa(int(to)))
	p.script.handleAtPeer(to, message)
}

func (p *process) Broadcast(message protocol.Message, excluded ...protocol.MemberID) {
	p.recordMessage(message, allRecipients)
	for _, member := range p.script.listPeers() {
		if !slices.Contains(excluded, member) {
			p.script.handleAtPeer(member, message)
		}
	}
}

func (p *process) EnterEpoch(*protocol.Epochs) {}

func (p *process) NewNonce() (nonce protocol.Nonce) {
	p.script.nonceCount++
	binary.BigEndian.PutUint64(nonce[:], p.script.nonceCount)
	return nonce
}

func (p *process) Fail(err error) { p.script.t.Fatalf("the node stopped: %v", err) }
