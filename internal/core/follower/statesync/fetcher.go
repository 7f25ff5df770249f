// Package statesync brings a replica's blocks and state up to date from its peers, and serves theirs.
// Everything that it fetches is checked against a certified hash. It is deterministic; disk access
// runs on the environment's queues.
package statesync

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

const (
	maxRequestsPerPeer = 2
	// targetResponseSize is the payload at which a request or response ends.
	targetResponseSize = 1 << 20
	// latencySampleCount is the number of response times whose median sets the hedging delay.
	latencySampleCount = 16
	// immediateRetryCount is the number of refusals after which a job backs off.
	immediateRetryCount = 3
	// A request that has been slow for slowRequestTimeouts frees its peer for another one. Its response is
	// accepted until lateResponseTimeouts, or a link that is always that slow would never deliver anything.
	slowRequestTimeouts  = 2
	lateResponseTimeouts = 20
)

// job is something to fetch from any peer, in one or more requests.
type job struct {
	// newRequest returns a request for what is still missing, or nil once the job is finished.
	newRequest func() protocol.FetchMessage
	// handle consumes a response and calls done, possibly later, with whether it was of use.
	handle func(from protocol.MemberID, response protocol.FetchMessage, done func(isUseful bool))
	// sequence prefers the peers that claim to have committed it.
	sequence protocol.Sequence
	// holder, unless it is nil, is the only peer that is asked, until it refuses.
	holder *protocol.MemberID

	isFinished bool
	// attemptCount counts the requests since the last useful response.
	attemptCount int
	// lastPeer received the last request.
	lastPeer protocol.MemberID
	// dueAt is when the next request is sent, whether or not one is outstanding.
	dueAt time.Duration
}

type attempt struct {
	id     uint64
	job    *job
	sentAt time.Duration
	// hedgeAt is when the peer counts as slow.
	hedgeAt time.Duration
}

type source struct {
	attempts []attempt
	// abandoned holds the unanswered attempts that no longer count against maxRequestsPerPeer.
	abandoned []attempt
	// avoidUntil demotes a peer that was slow or refused.
	avoidUntil time.Duration
}

// takeAttempt removes and returns the outstanding or abandoned attempt with id.
func (s *source) takeAttempt(id uint64) (attempt, bool) {
	for _, list := range []*[]attempt{&s.attempts, &s.abandoned} {
		if index := slices.IndexFunc(*list, func(a attempt) bool { return a.id == id }); index >= 0 {
			taken := (*list)[index]
			*list = slices.Delete(*list, index, index+1)
			return taken, true
		}
	}
	return attempt{}, false
}

// Fetcher spreads jobs over peers and asks another peer when one is slow or refuses.
type Fetcher struct {
	runtime   environment.Runtime
	peers     *peers.Table
	timing    *peers.Timing
	sources   []source
	jobs      []*job
	getLeader func() protocol.MemberID

	nextID      uint64
	nextPeer    int
	hasDueJobs  bool
	latencies   [latencySampleCount]time.Duration
	sampleCount int
}

// NewFetcher returns a fetcher with no jobs.
func NewFetcher(runtime environment.Runtime, table *peers.Table, getLeader func() protocol.MemberID) *Fetcher {
	// IDs start at the clock, so that a response to an earlier process is unlikely to match.
	f := &Fetcher{runtime: runtime, peers: table, timing: table.Timing(), getLeader: getLeader, nextPeer: int(table.Self()), nextID: uint64(runtime.Now())}
	f.EnterEpoch()
	return f
}

// EnterEpoch makes the new members sources.
func (f *Fetcher) EnterEpoch() { f.sources = peers.ExtendList(f.sources, f.peers.Committee()) }

func (f *Fetcher) startJob(j *job) {
	f.jobs, f.hasDueJobs = append(f.jobs, j), true
}

// startJobWithHolder asks holder first, and asks it again whenever a response seems lost, since it may be
// the only peer with the data. It may also be faulty, so j asks the others once it is slow or has refused.
func (f *Fetcher) startJobWithHolder(j *job, holder protocol.MemberID) {
	if f.peers.IsReachable(holder) {
		j.dueAt = f.runtime.Now() + f.getHedgeDelay()
	}
	f.startJob(j)
	first := &job{newRequest: j.newRequest, holder: &holder}
	first.handle = func(from protocol.MemberID, response protocol.FetchMessage, done func(bool)) {
		j.handle(from, response, func(isUseful bool) {
			first.isFinished = !isUseful
			if j.newRequest() == nil || !isUseful && j.attemptCount == 0 {
				j.dueAt = 0
			}
			done(isUseful)
		})
	}
	f.startJob(first)
}

// getHedgeDelay uses the median, which f slow peers cannot raise.
func (f *Fetcher) getHedgeDelay() time.Duration {
	latencies := f.latencies
	slices.Sort(latencies[:])
	return f.timing.StatusInterval()/2 + 2*f.timing.RoundTrip() + 3*latencies[latencySampleCount/2]
}

// Advance sends the requests that are due.
func (f *Fetcher) Advance() {
	if !f.hasDueJobs {
		return
	}
	f.hasDueJobs = false
	now := f.runtime.Now()
	for _, j := range f.jobs {
		if !j.isFinished && j.dueAt <= now {
			f.sendRequest(j)
		}
	}
	f.jobs = slices.DeleteFunc(f.jobs, func(j *job) bool { return j.isFinished })
}

func (f *Fetcher) sendRequest(j *job) {
	request := j.newRequest()
	if request == nil {
		j.isFinished = true
		return
	}
	peer, found := f.choosePeer(j)
	if !found {
		return
	}
	f.nextID++
	request.GetFetchID().ID = f.nextID
	j.dueAt, j.attemptCount, j.lastPeer = f.runtime.Now()+f.getHedgeDelay(), j.attemptCount+1, peer
	f.sources[peer].attempts = append(f.sources[peer].attempts, attempt{id: f.nextID, job: j, sentAt: f.runtime.Now(), hedgeAt: j.dueAt})
	f.runtime.Send(peer, request)
}

func (f *Fetcher) canAsk(peer protocol.MemberID, j *job) bool {
	attempts := f.sources[peer].attempts
	return f.peers.IsReachable(peer) && len(attempts) < maxRequestsPerPeer && !slices.ContainsFunc(attempts, func(a attempt) bool { return a.job == j })
}

// choosePeer returns the next reachable peer in rotation among those with the lowest cost.
func (f *Fetcher) choosePeer(j *job) (protocol.MemberID, bool) {
	if j.holder != nil {
		return *j.holder, f.canAsk(*j.holder, j)
	}
	best, bestCost := -1, 0
	now, previous := f.runtime.Now(), f.nextPeer
	// After repeated failures every peer gets a turn, whatever it claims and however it has done. The job
	// then rotates by itself: in the shared rotation, other jobs could always take one peer's turn.
	isRetrying := j.attemptCount > immediateRetryCount
	if isRetrying {
		previous = int(j.lastPeer)
	}
	for offset := range f.sources {
		index := (previous + 1 + offset) % len(f.sources)
		peer, source := protocol.MemberID(index), &f.sources[index]
		if !f.canAsk(peer, j) {
			continue
		}
		if isRetrying {
			return peer, true
		}
		cost := len(source.attempts)
		if status := f.peers.GetPeer(peer).Status; status == nil || status.LastCommitted < j.sequence {
			cost += maxRequestsPerPeer
		}
		if peer == f.getLeader() {
			// Every commit waits for the leader.
			cost += maxRequestsPerPeer
		}
		if now < source.avoidUntil {
			cost += 2 * maxRequestsPerPeer
		}
		if best < 0 || cost < bestCost {
			best, bestCost = index, cost
		}
	}
	if best < 0 {
		return 0, false
	}
	f.nextPeer = best
	return protocol.MemberID(best), true
}

// HandleResponse passes a response to the job that asked this peer for it.
func (f *Fetcher) HandleResponse(from protocol.MemberID, response protocol.FetchMessage) {
	source := &f.sources[from]
	answered, found := source.takeAttempt(response.GetFetchID().ID)
	if !found {
		return
	}
	f.hasDueJobs = true
	j, latency := answered.job, f.runtime.Now()-answered.sentAt
	if j.isFinished {
		f.recordLatency(latency)
		return
	}
	j.dueAt = f.runtime.Now() + f.timing.NetworkTimeout()
	j.handle(from, response, func(isUseful bool) {
		f.hasDueJobs, j.dueAt = true, 0
		if isUseful {
			j.attemptCount = 0
			f.recordLatency(latency)
			return
		}
		source.avoidUntil = max(source.avoidUntil, f.runtime.Now()+f.timing.NetworkTimeout())
		if j.attemptCount > immediateRetryCount {
			// One round over all peers is quick. Data that nobody has is then asked for ever more rarely.
			rounds := time.Duration(j.attemptCount / len(f.sources))
			j.dueAt = f.runtime.Now() + min(rounds*f.timing.TickInterval(), f.timing.NetworkTimeout())
		}
	})
}

func (f *Fetcher) recordLatency(latency time.Duration) {
	f.latencies[f.sampleCount%latencySampleCount] = latency
	f.sampleCount++
}

// Tick demotes slow peers, gives up on silent ones, and makes the hedged requests due.
func (f *Fetcher) Tick() {
	now := f.runtime.Now()
	f.hasDueJobs = len(f.jobs) > 0
	for index := range f.sources {
		source := &f.sources[index]
		source.attempts = slices.DeleteFunc(source.attempts, func(a attempt) bool {
			if now > a.hedgeAt {
				f.runtime.Mark("fetch_hedged")
				source.avoidUntil = now + 10*f.timing.NetworkTimeout()
			}
			isAbandoned := now > a.hedgeAt+slowRequestTimeouts*f.timing.NetworkTimeout() || a.job.holder != nil && now > a.hedgeAt+f.timing.StatusInterval()
			if isAbandoned {
				source.abandoned = append(source.abandoned, a)
			}
			return isAbandoned
		})
		source.abandoned = slices.DeleteFunc(source.abandoned, func(a attempt) bool {
			return a.job.isFinished || now > a.hedgeAt+lateResponseTimeouts*f.timing.NetworkTimeout()
		})
	}
}

// HandlePeerConnected repeats the requests whose responses the peer had no connection for.
func (f *Fetcher) HandlePeerConnected(peer protocol.MemberID) {
	for _, lost := range f.sources[peer].attempts {
		lost.job.dueAt, f.hasDueJobs = 0, true
	}
	f.sources[peer] = source{}
}
