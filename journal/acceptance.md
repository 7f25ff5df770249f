# Acceptance: reserve, decide, record

## The problem

A payment to a bank that was down settled at once. Real instant schemes reserve the amount and let the payee decide. The hard part is not the ledger's rule, but
that the **final outcome is signed by somebody other than the payer**. Everything around the ledger assumed the opposite:

- The outbox proves itself against a digest of the records of the member's own keys, in order of position. It learns them from the replies to its own requests, or from its keys' history.
- Statements, streams, the incoming index, exports, returns and receipts each read one entry of history as one payment with its outcome.

## Options for the final outcome

| Option | What it needs | Verdict |
|---|---|---|
| A short decision (position and verdict) that enters the payer's partition, as [first planned](protocol-version-5.md) | The paying gateway must merge foreign records into its own in exact order before it can commit either. The rebuild needs links through other members' keys. Each of six readers needs a join with a block up to 60 s earlier, also across a cursor, a day or a pruned segment. A receipt needs two attested entries | Rejected on paper |
| The same, with outcomes in the incoming index | That index is an unproved cache of one duplicate window, but an undated ID is held for ever | Rejected on paper |
| **The decision repeats the transfer, and the payer orders an outcome record** | A hash in each reservation, a third instruction, and the transfer's bytes twice | Built |

With the third option, one function rewrites a decision as its payer's transfer, and the readers are otherwise unchanged. The outbox, its proof and its rebuild are unchanged
except for one key. The gateway keeps no state that matters: a reservation stays in the ledger until its outcome is in the payer's proven records, so a takeover or a lost disk only has to ask.

It has two costs. A reserved payment takes about twice its bytes on the wire and in the log. And a payment takes three commits, although its payer's response waits for only two.

## How the payer learns of a decision

| Option | Cost | Verdict |
|---|---|---|
| Follow history | Every payer reads and verifies whole blocks | Only payees do, since they need the transfers |
| Poll one replica for decided positions, then order their outcome records | A query every 5 ms while a call waits; one more commit | Built first. The poll is only a hint. If the replica lies, the gateway releases and records at the deadline |
| **Also ask f+1 replicas for those outcomes, and respond with whichever comes first** | f+1 queries for each poll that finds a decision. After a takeover the outbox may lack a reported outcome, so a lookup of a reserved payment orders its record first | Built. It saves a commit less a round trip |

[A feed](reservation-feed.md) has since replaced these polls, which now only fill its gaps. A sweep once a second, at every gateway, ends what no call waits for. It first trusted one replica's list, which was the bug [H2039](bugs/h3206-late-releases.md).

## Rules that were not obvious

- **An acceptance fails once the payer has left.** A vote may have given the debtor, with the reserved amount in its closing balance, to a successor whose statement would lack the debit.
- **Only the two parties release.** The plan let any member do so. But nobody else would look, and the payee's own list finds the payer without a field for it. If both have left, the epoch change releases.
- **The outcome record goes to the current partition,** not to that of its reservation. It then expires no earlier, and no old digest is reopened.
- **A balance includes its reserved part** in every read and export, so that the sums still equal the day's totals, and an account with a reservation cannot close.
- **Decisions bypass the paying session.** That puts them ahead of every queued payment without a priority queue, and a payee needs no proved outbox to decide.

## Measurements

On four shared cores of an AMD EPYC at a load average of 35 to 45.

| Measure | Result |
|---|---|
| Execution, ms for a quota of 1 MiB: transfers / reservations / decisions / outcome records, in a scattered order | 2.6 / 9 / 20–25 / 19–21 |
| 31 members with full limits: snapshot bytes / pause of a capture / restore with 3 million accounts | 62 MB / 77 ms / 0.65 s |

Four replicas with 20 ms round trips, also between a gateway and its own replica; 500 single payments a second for 6 s:

| Load | p50, ms | p99, ms |
|---|---|---|
| Standard, one run | 76 | 88 |
| Instant, response after the outcome record, two runs | 299, 315 | 371, 393 |
| Instant, response after the query, two runs | 247, 248 | 311, 312 |

The target, a p99 of 300 ms at 40,000 a second on 31 machines, is not measured. There the poll and the payee's read of a block would go to a replica on the same host.

| Change to the lists of reservations | Effect |
|---|---|
| First version: one slice of entries of 112 bytes | Decisions cost 12 times as much as transfers, outcome records 11; restore 1.0 s |
| Keys in a slice of their own; sorting in parallel and sized allocations at a restore | Outcome records 8.4; restore 0.63 s |
| No second search for a removal, and a prefetch of the balances | Decisions 7 to 11 |
| A binary search without branches | **Worse,** 11 to 15 for both. Speculation had been overlapping the cache misses |

## Tests

The checker's ledger has a second implementation that leaves reserved amounts in the balance, and both agree on 200 random histories with departures. The
[instant run](../docs/internals/client-record.md#instant-payments) found no violation in the product in fifteen runs of 6 to 20 s, six of them with key rotations and settlement accounts. Its first failures were its own: it read a lookup's missing
`repeated` as false, and did not allow `future_date` for yesterday's date, which a halt can cause when a day lasts a second.

With partitions added, it passed for members with a replica and for participants. The first run with participants failed on the checker's own assumption that both banks have the same stream:
a participant does not see a payment to it that ends without a reservation.

## A delayed setting

A mode change or a mapping that got 504 could execute after a later one, and undo it. The gateway now orders a read first and puts that block in the instruction, as for the status of an account.
The ledger keeps one such block for each member and refuses a lower one; a call that is still alive then tries again. One number for each bank code would have saved that retry, and cost a field for each code.
Sending settings through the paying session would have needed no state, but a payee must be able to go offline while that session is stalled.
