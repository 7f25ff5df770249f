# Exactly once by payment ID

## Problem

Sessions make a signed request execute once. They say nothing about a payment that is signed twice,
which is what happens when a member retries after its gateway crashed. Payment IDs cannot go into
replicated state: 3.5 billion arrive a day. The gateway must remember them, and its disk can be lost,
restored from a backup, or damaged.

All figures are from a shared 32-core machine with other jobs running; differences under a factor of
two between latency figures are noise.

## Is the outbox a log or an index?

The first design wrote each signed request to the outbox with fsync before sending it, and added a fence
and a history read for lost and restored outboxes.

The fence and the history read have to run at every start anyway, because a restored outbox looks
valid. After them, every earlier request has either executed, and is in the history, or can never
execute. The record written before sending then answers no question. So the outbox is only an index of
history: one write per payment, after the reply, atomically with a cursor. Any prefix of its commits is a
valid outbox. A crash is the same case as a restore, so the recovery path runs at every start and not
once a year.

| Outbox commit | p50 at 20,000 calls/s, three runs | p99 |
|---|---|---|
| No fsync; one within a second (chosen) | 19.6, 16.0, 9.7 ms | 238, 374, 70 ms |
| fsync after each reply | 13.4, 13.1, 21.8 ms | 123, 313, 119 ms |

I expected fsync to show, and it did not: requests already carry many payments, so it is a group commit.
The reason to leave it out is that it protects nothing, and competes with the replica's log for the
disk. Write-before-send was not built.

One thing is given up. If P has an unknown outcome, never executes, and the gateway restarts, then other
content under the same ID is accepted and not reported as `duplicate_id`. The ID still executes once.

## Finding the key's requests

| Option | Cost of a restart |
|---|---|
| Scan every block from the cursor | 4 MB per second of other members' traffic since the gateway's last payment, at f+1 replicas: 350 GB each after an idle day |
| Advance the cursor with heartbeats | Constant traffic from 31 idle gateways, and a lost outbox still scans everything |
| Link each key's blocks backwards (chosen) | Only the blocks that hold a missing request |

The first two are arithmetic, not runs. The executor stores each key's last block, returns it in the reply
to a fence, and writes the previous one into the results of each request, in one or two bytes. A gateway
that lacks nothing reads nothing: it was ready 43 ms after a restart, past 320,000 payments of other
keys. After kill -9 in the middle of a file it read 3,000 payments in 27 ms. A lost outbox of 3 million
payments took 12 s.

The links point backwards, so the cursor cannot describe a half-finished rebuild. The outbox stores the
unread ranges with each page.

A reply from block s does not prove that the outbox covers s, since the next request in flight may be in
the same block. The cursor is then s − 1.

## Starting lazily

The fence runs at the first call, not at process start. An unused gateway has no database, no connection
and no timer, and a replica's restart adds no block. The first payment took 27 ms, the next 6 ms.

## Pebble

This was format 1. [id-index.md](id-index.md) describes what replaced it.

| Lookup of new random IDs, plus the write | Per payment |
|---|---|
| `DB.Get` each, a million records | 14.3, 15.2 µs |
| One iterator per request, sorted IDs, `UseL6Filters` (chosen) | 8.3 µs |
| The same, 10 million records | 10.7 µs, 176 MB peak |

I had assumed that Bloom filters made `DB.Get` of an absent key cheap. The profile showed data block
reads: `Get` skips the filters of the lowest level. The two changes were not measured apart. What
remains is mostly the memtable's skip list.

Nothing above 10 million records was run. Memory is bounded by the 96 MiB cache, but filters take 1.25
bytes a record, so from some tens of millions of random IDs a lookup reads a filter from the page cache
or disk. IDs that grow with time touch few tables and avoid that.

Two of Pebble's behaviours needed handling:

- On a checksum error its default listener ends the process, which is also the replica. The outbox
  marks itself damaged instead, and the gateway discards and rebuilds it.
- A file-by-file copy of a running database can hold an old manifest and a new log. Pebble opens it
  without complaint, with a recent cursor and a hole: a payment in the hole would be paid twice. Each
  commit therefore writes its progress under a new key and deletes the previous key. A hole leaves two.

## Throughput

| Change | Effect, 4 replicas |
|---|---|
| 2 ms between partly filled requests (chosen) | p50 10–20 ms at 20,000 calls/s |
| No interval | p50 28–32 ms; more, smaller requests to sign and verify |
| Lookups limited to 5,000/s by delaying them (chosen; 31 replicas) | p99 of the standard load 39, 71, 69 ms alone; 76, 70, 67 ms beside a flood |
| No limit: 32,000–35,000 lookups/s | 60, 62, 60 ms alone; 72, 80, 84 ms beside a flood |

The p99 of `bench --gateways` looked like a stall in the gateway. Per-second figures showed the first
second only (367 ms, then 33–58 ms), while the client opens hundreds of connections at once. At an offered
50,000/s, `bench` got 28,000–40,000/s. `wrk`, closed loop, got 22,600/s on 256 connections (p99 24 ms),
43,100/s on 1,024 and 58,100/s on 2,048 (p99 63 ms). In its process, about 60% of the CPU is in `net/http`
connection goroutines and 7% in the dispatcher.

`submit` keeps one batch of 10,000 at the gateway. Pipelining batches would need ordering across HTTP
calls, and 1.7 s for 100,000 rows at 31 replicas did not call for it.

## Do the tests notice?

| Rule removed | Failing test |
|---|---|
| The fence | `TestWithheldRequestCannotExecuteAfterTheOutboxIsLost` |
| The history read | `TestRestoredOutboxLearnsLaterPayments` and seven more |
| Stored unread ranges | `TestGatewaySignsNothingWhileHistoryIsMissing` |
| Cursor s − 1 | `TestSecondRequestOfABlockIsNotForgotten` |
| Requeueing in order | `TestBatchKeepsItsOrderThroughRetries` |
| The single progress key | `TestOpenDiscardsCopyWithMissingCommits` of 446c0b1 |

The scripted tests were at first weaker than they looked: a gateway that stops cleanly closes its
session, which disarms a withheld request without any fence. The test cluster now drops those requests,
as if the gateway had been killed.
