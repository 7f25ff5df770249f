# R1012: a full log pipe stopped the event loop

**How it showed.** The reader of one follower's standard error stalled. The follower looked available, because it logs nothing
between view changes. At the next one, its event loop blocked in the write of `suspecting view`, and an approved restart of
the leader halted payments.

**Cause.** `slog` handlers write on the caller's goroutine. The same held for every goroutine that reports a problem, and for the gateway.

**Fix.** The replica, the gateway and `replica.Run` log through one queue of 4,096 records, which drops and counts what does not fit.
Two more cases of the kind are fixed with it:

- If the reader had exited, the next record killed the process with SIGPIPE.
- A process that had failed blocked while it printed its error, so its supervisor never restarted it. It now exits after a second.

| Option | Verdict |
|---|---|
| A non-blocking descriptor | The flag belongs to the open file description, which the supervisor shares. It has no effect on a regular file |
| A queue of formatted lines | It cannot wrap the handler that a caller passes to `replica.Run` |
| **A queue of records** | Chosen. Formatting also leaves the loop. Logged values must not be modified afterwards; the present ones are numbers, strings and errors |

**Cost.** Records that are still queued at a SIGKILL or a panic are lost. With a working destination, the queue is almost always empty.

**Tests.** `TestReplicaVotesWhileNobodyReadsItsLog`, `TestFailedServiceExitsWhileNobodyReadsItsLog`, and those of `logqueue`.
