# Several gateways for one member

## Problem

In 446c0b1 two gateways of a member fenced each other at every call, and the deposed one answered 404 for
payments that the other had made. A gateway reconciled only at its first call, so history could be pruned
under it, and a lost outbox stopped the member until it was rebuilt. A retry waited behind the whole backlog,
because only the dispatcher read the outbox.

All figures are from a shared 32-core machine at load averages of 55 to 300. They show orders of magnitude.

## Who signs

| Option | Result |
|---|---|
| Each gateway claims the session when it has a call | Correct, but a claim costs two commits and a history read, and interrupts the other. It remains as the behaviour of gateways that cannot reach each other |
| A lease in the ledger | Not built. It needs a block for each renewal in an idle cluster, and safety does not need it |
| Forward to the holder, and claim when a probe fails (chosen) | One claim for any number of calls |

The claim is a compare-and-swap on a generation, so of two standbys one wins. It carries the holder's
address, encrypted under the gateway key, so no gateway has a list of the others. A 404 costs an ordered read,
which shows that the session was still paying after the outbox was consulted. The queue ends with the session,
and a forwarded call carries a deadline in the holder's clock: either could otherwise execute a payment after a 404.

| Takeover, in ms (`scripts/bench-gateway VIEWSYNC takeover N 12000`) | 4 replicas | 31 replicas |
|---|---|---|
| Payer killed, 12,000 payments/s | 71 to 163 | 140 to 204 |
| Payer paused, 12,000 payments/s | 828 to 925 | 968 to 1,115 |
| Payer paused together with the member's replica, idle | 814 to 833 | not run |
| The same, with the other gateway started only then | 1,507 to 1,677 | 1,622 to 2,005 |

The 750 ms probe timeout dominates the second and third rows.

## Rebuilding

History is linked backwards and the digest runs forwards, so a download is spooled, proved and only then
committed. Committing first would let one lying archive destroy an intact outbox. The download stops when the
counts match, which skips expired days without knowing where they begin.

| 3 million payments, until ready | 446c0b1 | Now |
|---|---|---|
| Intact outbox, after a kill | 1.1 s | 0.07 s |
| Copied outbox | 0.06 s, unproved | 7.1 to 7.5 s |
| Lost; f+1 replicas agree on each page | 20.4 s | 20.2 to 21.8 s, with the own replica paused |
| Lost; own replica alone, proved by the digest | | 18.6 s, in 100 MB |

I expected the single source to halve the time. It gained a tenth at most, in one run, and is kept because it
spares f other replicas the reading. Download, proof and indexing run one after another.

| Later attempts, on tmpfs and a less loaded machine, so not comparable with the above | Until ready |
|---|---|
| The spool is decoded on a second goroutine, and the collector runs less often; 3 million | 12.2 s, of which 5.4 s download |
| The same, 1.5 million | 5.7 s; 3.1 s after the download |
| Keys also hashed on eight goroutines (three runs; dropped) | 5.8 to 6.3 s; 2.9 to 3.1 s after the download |

No other function takes a tenth of the profile. At 250,000 payments/s, 60 s covers 15 million payments, so the 60 s
target is missed for a member with more than about 20 payments/s. No tuning closes that gap for the busiest member: an
ID is unique across the whole window, whose 8 billion payments would have to arrive at 15 GB/s. It needs a standby.

### Concurrent ranges

The independent check rebuilt only 3,000 payments a second. A page holds at most 128 blocks and names the next one, and
agreement takes two round trips, so a member with one or two payments a block got about 200 payments for each 40 ms or more.
A replica now searches down from any block for the key's next one, so the gateway reads eight ranges at once. A range that
finds no such block gives up, and the links are followed instead.

| Seconds, alternating, on tmpfs at a load average above 200 | Before | After |
|---|---|---|
| 20,000 payments in about 12,000 blocks, through a proxy that adds 20 ms | 11.2, 8.1, 12.6 | 7.8, 4.6, 2.9 |
| 3 million payments, at high priority: the download | 5.4, 7.6, 7.8 | 2.7, 2.9, 2.7 |
| The same: proof and indexing, with the [store's changes](id-index.md#open-files-and-cpu-time) | 6.5, 6.9, 7.0 | 3.2, 3.0, 3.1 |

The first version took payments twice where a prefetched page overlapped one that was read directly. The digest caught it.

### Paying before the rebuild ends

None of these was built.

| Option | Verdict |
|---|---|
| Read the newest day first, and admit a payment once the days from its date on are complete | It finds every identical retry. But an ID is unique whatever the date, and a file that is sent again the next day with a new date would settle twice. It would also leave the busiest member up to a billion payments to read |
| The ledger keeps each day's lowest and highest ID | Proves nothing for random IDs |
| Replicas keep a filter of every member's IDs | At 10 bits an ID, 35 GB on each replica, and a random write for each payment |
| The member's replica keeps its member's index | That is a standby, which `viewsync replica` runs by default beside a separate gateway |

### Resuming

A download of hours must survive a restart. Each chunk is a file named after the position that precedes it, so a
later download, which starts at a newer block, reuses the chain of files once it meets the first. The ledger's
digest still proves the result, so the files need no sync, checksum or saved state.

## Copies and version 1

The ledger has no digest of version 1, so a copy without one of those records passed the proof, and the ID
settled again. Reading version 1 history for every copy would need archives that may be offline. An unkeyed digest in
the copy shows only what checksums do. A code under the gateway key would be lost at a rotation. So the gateway that
collects those records signs their digest, and any key that the member ever had is accepted.

## Reading the outbox on the caller's goroutine

A call reserves its identifiers, reads the outbox, and only then releases its payments to the dispatcher.

| Single calls at 10,000/s, p50 in ms, alternating runs | 446c0b1 | New |
|---|---|---|
| A call that is still reading holds back all later ones | 15.9, 18.9, 16.5 | 24.7, 24.9, 21.5 |
| Calls that share no identifier overtake it (chosen) | 12.6, 7.6, 7.4 | 11.9, 9.5, 8.2 |

## What the tests found

- A deposed gateway's transfers are ordered, as `not_paying_session`. Streams and exports showed them as
  rejections of payments that the successor had settled. They are now left out.
- A gateway answered repeats from a copied outbox before proving it, and so reported a forged record.
- A payer with a full disk gives up the session. A standby therefore claims without waiting for a call.
- Two tests hung on a starved CPU. They withhold one request and wait for those behind it. If the session's
  timeout fires before the dispatcher has queued those, the session sends only the oldest from then on. A
  700 ms sleep between requests reproduced both on 446c0b1. The dispatcher now queues its requests in one step.
- Declaring the stream as binary did not satisfy oapi-codegen 2.9.0. It parsed the stream as the `default`
  error response, because the content type contains "json". That operation now lists 4XX and 5XX.
