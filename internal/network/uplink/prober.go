package uplink

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// probeCount peers are drawn for each round, with replacement. There is no queue if timelyProbeCount of them
	// acknowledge in time. So a third of the peers can feign a queue in 5% of the rounds, and hide one in 54%.
	probeCount       = 5
	timelyProbeCount = 2
	// A probe is late if it exceeds the peer's baseline by a quarter, plus queueTarget, plus jitterFactor times the jitter.
	queueTarget  = 5 * time.Millisecond
	jitterFactor = 2
	// jitterSampleCount is the number of samples over which the jitter is averaged.
	jitterSampleCount = 6
	// A baseline is the lowest round trip of the last one to two baselineWindows, so it follows a change of route.
	baselineWindow = 2 * time.Second
)

type roundResult uint8

const (
	resultNoRound roundResult = iota
	resultPending
	resultNoQueue
	resultQueue
)

// prober detects a queue on this replica's own link. Only that delays the probes to all peers.
type prober struct {
	network   Network
	random    *rand.Rand
	baselines map[protocol.MemberID]baseline
	// medianJitter is that of the connected peers at the start of the round. No peer is assumed to have less.
	medianJitter time.Duration
	// mayCauseQueue is set while bulk traffic flows well above the lowest rate.
	mayCauseQueue bool

	roundStartedAt time.Duration
	// probedPeers is empty between rounds.
	probedPeers []protocol.MemberID
	// awaitedDraws holds the draws without a timely probe. headroom is the unused part of the allowance,
	// averaged over all draws.
	awaitedDraws []protocol.MemberID
	headroom     float64
}

// baseline holds the lowest round trips of the current and the previous window.
type baseline struct {
	current, previous time.Duration
	windowEndsAt      time.Duration
	jitter            jitterEstimate
}

func (b *baseline) addSample(now, roundTrip time.Duration) {
	if b.windowEndsAt == 0 || now >= b.windowEndsAt+baselineWindow {
		b.current = roundTrip // The previous window has no sample.
	}
	if now >= b.windowEndsAt {
		b.current, b.previous, b.windowEndsAt = roundTrip, b.current, now+baselineWindow
	}
	b.current = min(b.current, roundTrip)
}

// jitterEstimate holds mean differences of consecutive round trips, to which a standing queue adds nothing.
type jitterEstimate struct {
	// total includes the effects of bulk traffic. external is twice the mean increase while that traffic causes no
	// queue, so a queue that is still draining does not count either.
	total, external time.Duration
	lastRoundTrip   time.Duration
	wasLastExternal bool
}

func (j *jitterEstimate) addSample(roundTrip time.Duration, isExternal bool) {
	increase := roundTrip - cmp.Or(j.lastRoundTrip, roundTrip)
	if j.total += (increase.Abs() - j.total) / jitterSampleCount; isExternal && j.wasLastExternal {
		j.external += (2*max(increase, 0) - j.external) / jitterSampleCount
	}
	j.lastRoundTrip, j.wasLastExternal = roundTrip, isExternal
}

// getJitter falls when the jitter ends, even if bulk traffic leaves no further external sample.
func (j jitterEstimate) getJitter() time.Duration { return min(j.total, j.external) }

// getProbeTimeout returns the longest round trip to peer that shows no queue, and by how much it exceeds the baseline.
func (p *prober) getProbeTimeout(peer protocol.MemberID) (timeout, allowance time.Duration) {
	b := p.baselines[peer]
	lowest := min(b.current, b.previous)
	allowance = lowest/4 + queueTarget + jitterFactor*max(b.jitter.getJitter(), p.medianJitter)
	return lowest + allowance, allowance
}

// RecordRoundTrip takes the round trip of any packet on the bulk connection to peer. Heartbeats must supply one in
// every baselineWindow.
func (p *prober) RecordRoundTrip(now time.Duration, peer protocol.MemberID, roundTrip time.Duration) {
	b := p.baselines[peer]
	b.addSample(now, roundTrip)
	b.jitter.addSample(roundTrip, !p.mayCauseQueue)
	p.baselines[peer] = b
	if timeout, allowance := p.getProbeTimeout(peer); roundTrip <= timeout {
		awaitedCount := len(p.awaitedDraws)
		p.awaitedDraws = slices.DeleteFunc(p.awaitedDraws, func(drawn protocol.MemberID) bool { return drawn == peer })
		p.headroom += float64(awaitedCount-len(p.awaitedDraws)) / probeCount * float64(timeout-roundTrip) / float64(allowance)
	}
}

// ListProbedPeers returns the peers whose round trips the next Update depends on, until which the list is valid.
func (p *prober) ListProbedPeers() []protocol.MemberID { return p.probedPeers }

// startRound returns false if no peer is connected.
func (p *prober) startRound(now time.Duration) bool {
	peers := p.network.ListPeers()
	if len(peers) == 0 {
		return false
	}
	jitters := make([]time.Duration, len(peers))
	for index, peer := range peers {
		jitters[index] = p.baselines[peer].jitter.getJitter()
	}
	slices.Sort(jitters)
	p.medianJitter = jitters[len(jitters)/2]
	for range probeCount {
		peer := peers[p.random.IntN(len(peers))]
		if p.awaitedDraws = append(p.awaitedDraws, peer); !slices.Contains(p.probedPeers, peer) {
			p.network.SendProbe(peer)
			p.probedPeers = append(p.probedPeers, peer)
		}
	}
	p.roundStartedAt, p.headroom = now, 0
	return true
}

func (p *prober) endRound() { p.probedPeers, p.awaitedDraws = p.probedPeers[:0], p.awaitedDraws[:0] }

func (p *prober) getResult(now time.Duration) roundResult {
	isPending := func(peer protocol.MemberID) bool {
		timeout, _ := p.getProbeTimeout(peer)
		return now-p.roundStartedAt <= timeout
	}
	switch {
	case len(p.probedPeers) == 0:
		return resultNoRound
	case probeCount-len(p.awaitedDraws) >= timelyProbeCount:
		return resultNoQueue
	case slices.ContainsFunc(p.awaitedDraws, isPending):
		return resultPending
	}
	return resultQueue
}
