package transport

import (
	"fmt"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// missingBBRReportTime is for how long a loss without BBR is reported, so that the report does not follow each burst.
const missingBBRReportTime = time.Minute

// bbrMonitor remembers the last persistent packet loss on a connection that could not select BBR. CUBIC and Reno
// reduce their rate at each lost packet, which can keep a distant peer from following the cluster.
type bbrMonitor struct {
	latest atomic.Pointer[lossWithoutBBR]
}

type lossWithoutBBR struct {
	at       time.Duration
	peer     protocol.MemberID
	rate     protocol.LossRate
	bbrError error
}

func (m *bbrMonitor) recordLoss(now time.Duration, peer protocol.MemberID, rate protocol.LossRate, bbrError error) {
	if rate > 0 && bbrError != nil {
		m.latest.Store(&lossWithoutBBR{at: now, peer: peer, rate: rate, bbrError: bbrError})
	}
}

func (m *bbrMonitor) checkRecentLoss(now time.Duration) error {
	loss := m.latest.Load()
	if loss == nil || now-loss.at > missingBBRReportTime {
		return nil
	}
	return fmt.Errorf("%.1f%% of the packets to replica %d are lost, and without BBR that replica may fall behind (%w); "+
		"run `modprobe tcp_bbr`, check that net.ipv4.tcp_allowed_congestion_control lists bbr, and restart this replica",
		float64(loss.rate)/float64(protocol.LossPercent), loss.peer, loss.bbrError)
}

// CheckCongestionControl returns an error if a peer connection has recently needed BBR and lacked it.
func (t *Transport) CheckCongestionControl() error { return t.bbrMonitor.checkRecentLoss(readClock()) }
