# The production event loop

All figures are from the 32-core virtual machine, with other work running on it.

## A mutex instead of a goroutine

**Problem.** The node handles one event at a time, and waking a thread costs about 30 µs here (see
[transport](transport.md)). With a goroutine that owns the node, a signed message passes from its reader
to the loop, to a verifier, back to the loop and to a writer.

**Choice.** The loop is a mutex. A reader decodes, enters the loop, leaves it, checks the signature, enters
again, leaves, and writes what the node sent. The design with channels was not built, so there is no figure
for it. The reader's own work is also the backpressure: a peer that sends expensive input delays only itself.

## Where certificates are checked

A follower gets two certificates per block from the leader, each about half a millisecond to check, on the
connection that also carries the next proposal. Standard load on 31 replicas, GOMAXPROCS=4, p50 / p99 in ms:

| Condition | On the reader | On other goroutines |
|---|---|---|
| Starved: other jobs had more than half of the machine; every check moved | 136 / 262, 99 / 279 | 65 / 141, 66 / 153 |
| Replicas got the CPU first; up to two certificates per peer moved | 28.4 / 42.9, 30.3 / 44.7, 29.3 / 40.9 | 29.9 / 45.2, 30.6 / 51.3, 29.7 / 44.8 |

**Wrong guess:** the first row suggested that the leader's connection was a bottleneck, and commit d74feab
moved the checks. The second row, with 300,000 accounts, shows no gain and a slightly worse tail, so that
was reverted. The likely reason for the first row is that more runnable threads take a larger share of a
contended CPU. The kernel's autogroups hid this: all replicas started from one shell shared one session's
weight, and `nice` changed nothing until each had its own session.

GOMAXPROCS of 4 instead of 32 gave a p50 of 25.9, 26.9 and 22.3 ms against 34.5, 28.8 and 26.9 ms. That suits
many replicas on one machine, so the local cluster sets it and the replica does not.

## Timers

Batch and block intervals are a few hundred microseconds in small clusters. `BenchmarkTimer`, for 200 µs in
an idle process:

| Timer | Fires after |
|---|---|
| `time.AfterFunc` | 1,130 µs, because the runtime waits in `epoll_wait`, which counts in milliseconds |
| One `timerfd` in the runtime's poller, with a heap in front | 263 µs |

## Garbage collection

The ledger is most of the heap and holds no pointers, so marking is cheap, while the default of GOGC=100
would double it. A memory limit would thrash for a ledger of 30 million accounts. The percentage is
therefore recomputed after each collection, for a headroom of 64 MiB or 25%. With 3 million accounts the
highest resident memory of any replica in runs of 4 to 10 s at standard load was 299–386 MB. Fixed
percentages were not measured against it.

## Shutdown

The peer and client ports stay open until the next view is installed. Three leaders stopped in turn at standard
load handed over in 29, 28 and 15 ms, and no request in those seconds took more than 84 ms.

## Profiling

`/debug/pprof/` is off by default: the admin address has no credentials, an operator may expose it to a
monitoring network, and a trace slows the replica.
