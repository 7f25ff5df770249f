# Audit log

## Problem

The access log has one line for each request, without its body, and is written after the response has begun. It drops lines when the disk is slow. In a trial of the
product, nobody could tell which program had sent a given payment.

## Where an entry is written

| Option | Result |
|---|---|
| The token's name in the instruction | Rejected. It would show every member the names of the others' programs, and cost every replica bytes for ever |
| The token's name in the outbox | Rejected. A record is written after its payment has executed, and a rebuilt outbox has only what the ledger has |
| In the HTTP handler | Rejected. It would log repeats and conflicts as well, so two tokens would appear for one ID. It needs a write for each single request, and a standby would have to decode what it forwards |
| In the dispatcher, just before it signs | Chosen. Only rows that may execute are logged, each under the request that queued it, with one write for all requests that are sent together |

A standby therefore forwards the token's name, and the entry is at the paying gateway. Decisions, the acceptance mode and settlement accounts do not pass the
dispatcher, so their handlers write the entry.

An entry has payment IDs but no accounts or amounts. A debtor may be a private detail, and the member's history has the rest.

## Cost

The suite's part `gateway-cost` ran three times for each build, alternately, with 6 s for each load, on 16 cores of a busy host and on its disk. The load was 40,000 payments
a second in batches, or 11,600 single ones. That host's figures are above those of docs/performance.md.

| CPU time for each payment | Without the log | With it | The log's functions in the profiles |
|---|---|---|---|
| In a batch | 22.4, 21.1, 23.3 µs | 21.2, 25.7, 24.2 µs | 0.5 to 0.6 µs |
| Single | 96.3, 92.5, 99.3 µs | 88.5, 95.3, 95.5 µs | 1.3 to 2.7 µs |

The runs differ by more than the log costs, so the profiles are the better estimate: about 2.5% in batches and 2% for single payments.

## Syncing

A write returns once the kernel has the entry, which survives a killed process. The file is synced once a second, outside the lock.
`audit_log_sync` opens it with `O_SYNC` instead. In three alternating runs of 4 s, that changed no CPU time, but raised the median latency of batches from 6.8, 6.9 and
7.6 ms to 8.0, 8.0 and 13.2 ms, and the p99 of single payments from 11, 12 and 19 ms to 16, 115 and 29 ms. The dispatcher signs nothing while it waits, so each slow sync delays every
payment. It was off by default in v0.5.0, and is on since [L3107](bugs/l3107-audit-lines-lost.md).

The dispatcher writes once for all requests that it sends together, and calls that arrive during a write share the next. The sync cannot overlap the ordering, since a
request that has left may settle. It can overlap the wait for the origin's next batch. A sync that starts when that wait ends makes the request miss the batch, so the dispatcher, and the
poller before it, start earlier by the moving average of the writes.

Four replicas and the load generator ran on 4 cores and a tmpfs, alternately three times for 4 s, with a sleep of 2 ms in each write in place of a sync.
The load was 10,000 payments a second in batches of 100, or 1,000 single ones. Intervals of 20 ms stand for a large cluster.

| Median latency, ms | No sync | Sync after the wait | Sync during the wait |
|---|---|---|---|
| Default intervals, batches | 4.8, 4.8, 5.0 | 7.7, 7.4, 7.3 | 7.5, 7.7, 9.0 |
| Default intervals, single | 5.5, 5.6, 6.3 | 10.3, 8.1, 8.7 | 8.5, 9.4, 10.5 |
| Intervals of 20 ms, batches | 17.7, 17.6, 18.0 | 27.3, 24.9, 27.0 | 20.8, 19.8, 20.8 |
| Intervals of 20 ms, single | 19.2, 18.9, 21.5 | 37.6, 36.9, 37.6 | 21.3, 21.4, 21.2 |

So the default costs one to one and a half syncs. Starting early gains nothing where the interval is shorter than a sync, and saves up to a whole interval elsewhere.
On the real disk of a busy host the medians were 6, 8 and 22 ms without the sync and 13, 15 and 20 ms with it in batches, and 21, 23 and 30 against 20, 21 and 36 ms for single payments.
That noise exceeds the cost. A separate stage for the write was not built: the queue fills during a sync in either design.

## A full disk

The choices were to pay without entries or not to pay. A log that a full disk switches off proves nothing, and the outbox, which is on the same disk, already stops a gateway.
So a failed write ends the term, as a failed commit of the outbox does. Refusing only the request would have been wrong: the outbox would never be
written, never fail, and no standby would take over. A gateway writes a `claim` entry before it claims the session, so it does not take the session back until its log works.
A stalled write counts towards the term's longest wait, which makes a standby take over too.

## Files

The library behind the access log renames and compresses files without syncing them, and exposes no sync. The audit log has numbered files that are never renamed, so
`rsync` copies each byte once. The bound is on bytes and not on files, because each start begins a file. Refusals are queued and limited for each token, so a caller
without a token can add about 25 MB a day and cannot delay a payment.
