package uplink

import (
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
	// A probe is late if it exceeds the peer's baseline by a quarter, plus queueTarget.
	queueTarget = 5 * time.Millisecond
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
}

func (b baseline) getAllowance() time.Duration { return min(b.current, b.previous)/4 + queueTarget }

func (b baseline) getProbeTimeout() time.Duration {
	return min(b.current, b.previous) + b.getAllowance()
}

// RecordRoundTrip takes the round trip of any packet on the bulk connection to peer. Heartbeats must supply one in
// every baselineWindow.
func (p *prober) RecordRoundTrip(now time.Duration, peer protocol.MemberID, roundTrip time.Duration) {
	b, isKnown := p.baselines[peer]
	if !isKnown {
		b.current = roundTrip
	}
	if now >= b.windowEndsAt {
		b = baseline{current: roundTrip, previous: b.current, windowEndsAt: now + baselineWindow}
	}
	b.current = min(b.current, roundTrip)
	p.baselines[peer] = b
	if roundTrip <= b.getProbeTimeout() {
		awaitedCount := len(p.awaitedDraws)
		p.awaitedDraws = slices.DeleteFunc(p.awaitedDraws, func(drawn protocol.MemberID) bool { return drawn == peer })
		p.headroom += float64(awaitedCount-len(p.awaitedDraws)) / probeCount * float64(b.getProbeTimeout()-roundTrip) / float64(b.getAllowance())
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
	isPending := func(peer protocol.MemberID) bool { return now-p.roundStartedAt <= p.baselines[peer].getProbeTimeout() }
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
