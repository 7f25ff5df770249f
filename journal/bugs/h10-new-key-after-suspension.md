# A gateway ignored its new key after a suspension

Found by an independent test of the outbox. After `suspend` and `keys`, a running separate gateway answered "key is retired" until it was restarted.

A key's successor is one that the same epoch adds, and a suspension adds none. That rule also passes sessions on in the replicas, and decides which outbox signatures
count, so it stays. The client now looks past a suspension by itself, to the member's new key with the same index, and opens new sessions.

That alone would have been wrong for a gateway. Its open outbox and indexes would have been signed with the new key, without the verification that a suspension demands. So a gateway withholds
such a key from its client. Once the key and the descriptor are both in its directory, `viewsync gateway` closes everything and starts again in the same process.
A gateway inside a replica starts again with that replica, which joins from a new directory.

The port is closed for the moment of that restart. `TestClientAdoptsItsNewKeyAfterASuspension` and `TestRunningGatewayPaysWithItsNewKeyAfterASuspension` fail without the fix.

**Independent check.** The change was read and the original case passes. No further trigger was run.
