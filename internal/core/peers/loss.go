package peers

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	lossMargin = protocol.LossPercent
	// lossMemoryTimeouts is the number of base timeouts for which persistent loss is remembered. A degraded
	// replica sends too little to measure it again.
	lossMemoryTimeouts = 20
)

// LossSource returns the recent packet loss towards peer, and whether it is spread over time.
type LossSource func(peer protocol.MemberID) (rate protocol.LossRate, isPersistent bool)

type lossEstimate struct {
	// mean is over the voting peers. Any of them can raise it, which only keeps others from being degraded.
	mean protocol.LossRate
	// persistent is the highest recent quorum rank of persistent loss in either direction, measured at persistentAt.
	persistent   protocol.LossRate
	persistentAt time.Duration
}

// MeasureLoss precedes Tick if the driver can see packet loss.
func (t *Table) MeasureLoss(getLoss LossSource) {
	var sum, count protocol.LossRate
	for _, voter := range t.committee.ListVoters() {
		peer := &t.peers[voter]
		if peer.PersistentLoss = 0; voter == t.self || !t.isVoting(peer) {
			continue
		}
		rate, isPersistent := getLoss(voter)
		if sum, count = sum+rate, count+1; isPersistent {
			peer.PersistentLoss = rate
		}
	}
	t.loss.mean = sum / max(count, 1)
	ranked, _ := findRankedValue(t, true, func(peer *Peer) (protocol.LossRate, bool) {
		if !t.isVoting(peer) {
			return 0, true
		}
		return max(peer.PersistentLoss, peer.Status.ReceiverLossRate), true
	})
	if now := t.clock.Now(); ranked >= t.loss.persistent || now-t.loss.persistentAt > lossMemoryTimeouts*t.committee.BaseTimeout {
		t.loss.persistent, t.loss.persistentAt = ranked, now
	}
}

// GetLossRate returns the packet loss that this replica publishes.
func (t *Table) GetLossRate() protocol.LossRate { return max(t.loss.mean, t.loss.persistent) }
