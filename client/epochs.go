package client

import "mirova.example/viewsync/internal/protocol"

// GetEpochs returns the committees that the client has verified from the genesis cluster file. A replica
// sends newer proofs when it next hears from the client.
func (c *Client) GetEpochs() *protocol.Epochs { return c.epochs.Load() }

// adoptEpochs moves the sessions to verified epochs, and closes the connections of replaced replica keys.
func (c *Client) adoptEpochs(epochs *protocol.Epochs) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	committee := epochs.Latest()
	if committee.Epoch <= c.GetEpochs().Latest().Epoch {
		return
	}
	c.epochs.Store(epochs)
	for _, r := range c.replicas {
		if r.connection != nil && !r.hasCurrentKey(r.connection) {
			r.connection.link.Abort()
			r.replaceConnection(nil)
		}
	}
	for _, s := range c.sessions {
		s.setCommittee(committee)
	}
}
