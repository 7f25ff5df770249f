# Failures of an application

An application that wrote 81 bytes made every replica panic, and again at each start, because the block is replayed. A wrong result count,
a panic and an oversized snapshot chunk did the same.

| Option | Why not |
|---|---|
| Truncate or pad the results | The client takes an invented result for the application's |
| Stop executing and stay up | One instruction from one member halts the cluster |
| Roll the request back | It needs transactions from every application |
| A new reply status | The reply cache, stored results and history queries would each need the case |

Each instruction of the request gets a result of 81 bytes, a size that no application can write, which holds the cause. It passes through the cache and the
history unchanged, and the client turns it into an error. The panic's value is only logged: it may hold an address, which would make replicas diverge.

`viewsync verify` cannot tell another application from altered results by replaying. `replica.Run` leaves a marker, and the command then refuses with
exit code 1. Skipping the replay and exiting 0 was rejected, because whoever alters a directory could add the marker.
