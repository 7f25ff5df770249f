# `ENOBUFS` on the admin port stopped the replica

Found by an independent test with injected system call errors. `net/http` retries only the accept errors that it calls temporary, and the server took any other for a failure of the replica.

The peer and client ports already retried every error but a closed socket. That loop is now shared, and the admin port and both ports of the gateway, which had the same fault, use it. There is no cost.

A separate gateway's admin port also waited two minutes for a header. It now waits 5 s, like a replica's; that change has no test of its own.

Test: `TestAcceptFailsOnlyOnAClosedListener`.

**Independent check.** The change was read, and the reproduction passes again.
