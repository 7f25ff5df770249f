package client

// ExpireIdleConnections has the effect of idleCheckLimit intervals without a new query.
func (c *Client) ExpireIdleConnections() {
	for range idleCheckLimit {
		for _, r := range c.listReplicas() {
			r.releaseIfIdle()
		}
	}
}
