package election

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const connectionCheckInterval = 100 * time.Millisecond

var errDisconnected = errors.New("the gateway is connected to too few voters to learn whether protocol version 5 has activated")

// endTermIfDisconnected returns once own has ended or payment.CompactVersion is active. Before that version a term signs
// references in public, and its session would send them again after an outage of any length, during which the version may
// activate. The next term confirms the version first.
func (c *candidate) endTermIfDisconnected(own *ownTerm) {
	for c.getVersion() < payment.CompactVersion && wait.Sleep(own.GetLifetime(), connectionCheckInterval) == nil {
		committee := c.config.Client.GetEpochs().Latest()
		connectedCount := 0
		for _, voter := range committee.ListVoters() {
			if c.config.Client.IsConnected(int(voter)) {
				connectedCount++
			}
		}
		if connectedCount < committee.WeakQuorum() {
			own.End(errDisconnected)
		}
	}
}
