# `address_unbound` named an address that the replica served

- **Found by** an independent test of the fix for [a restore after an announcement](r10-restored-address-and-unread-key.md), which caused it.
- **Symptom.** After an announcement of `localhost` for 127.0.0.1, with the same ports, the warning stayed until a restart.
- **Cause.** Addresses were compared as text, so the new bind collided with the replica's own socket.
- **Fix.** An address in use counts as bound if an own socket has it, or has its port on all interfaces. The latter covers a move from a host name to an IP address.
- **Test.** `TestAddressThatAnOpenSocketServesCountsAsBound`.

**Independent check.** Announcements of `localhost` and of two new IP addresses raised no `address_unbound` on a real process.
