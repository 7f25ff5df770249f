package ledger

// RefusesOutdatedClients reports whether replicas must refuse the clients of release v0.4.0 under the protocol version.
// A gateway of that release skips the instructions that it cannot decode, so it would omit incoming payments.
func (*Ledger) RefusesOutdatedClients(version int) bool { return version >= 5 }
