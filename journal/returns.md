# Returns that pay the right party once

In a4ee3aa a return could pay another firm, settle twice, be reported rejected after it had paid, and stall its member's payments.
All figures are single runs with four replicas on tmpfs, on a shared 32-core machine with a load average of 10 to 65.

## Naming the original

The reader of pacs.004 kept one identifier and compared it with the payment's ID, whatever its kind. Now a selector holds all that the ledger stores, and each
field is compared with its own kind. `TxId` falls back to the ID, because statements show it so.

The index therefore needs `EndToEndId` and `InstrId`, which are not unique. A payer that writes one constant would put its whole week into one bucket, which a
merge holds in memory.

| Option | Result |
|---|---|
| Key by identifier and debtor | A file without accounts finds nothing, and a payroll still fills a bucket |
| Count each key in the store before adding it | Up to five lookups a payment during a rebuild; not built |
| **Count recent keys in memory, and stop at 1,025 a day** | Chosen. The count is a lower bound, so an omitted key is always one that lookups refuse as ambiguous |

## Keeping the ID

A return had its original's day as its date, so that the ledger refused it once earlier returns might be forgotten. That also made its ID expire.

| Option | Result |
|---|---|
| A new layout with the original's day and all its identifiers | The first design. Released gateways would omit such returns from streams and statements, and released receipt verifiers would refuse them |
| No date, and the time limit only in the gateway | A day can close between the sum and the execution, so returns could exceed the original |
| **The same layout; version 3 finds the day of the original's block** | Chosen. One binary search a return |

A resend must be recognized years later, when the original is in an offline archive. The layout has no room for the selector, so the return's unused
`instruction_id` holds a digest of the request. A request that names the original in another way is compared with the link, and only then with the original's block.

Under version 2 a new gateway signs the bytes that an old one would, since the two may replace each other. Such a record has no digest, and is compared as loosely as
a4ee3aa chose it. A strict comparison would report a paid file as `duplicate_id`.

The costs: an undated return stays in the outbox for ever. A new return takes one more ordered read, which confirms that its ID is absent; a refused one takes two.
Single commands did not measurably change (0.03–0.09 s before, 0.03–0.08 s after). A file of about 250,000 returns by ID took 7.6 s before and 9.7 s after.

## Former members

Towards a former member, the ledger takes a named member for the owner of its accounts, in returns only. In the other direction the successor must know what the former
member had already returned, and that is in an outbox that it does not have. It builds one more index for each predecessor, up to the block of the retirement, and signs
the remainder as the original's amount. The paying gateway then needs no knowledge of predecessors. That index reads every member's blocks for the window, which is hours
at the standard load, and returns without a position wait for it. Reading only the former member's own blocks would be quick, but finds its returns and not what it received.

## Isolation

`go test ./cmd/viewsync -run '^$' -bench PaymentsBesideReturns -benchtime 1x -returns-binary FILE`, with `RLIMIT_DATA` of 2 GiB.

| Case | a4ee3aa | Now | Now, without the index |
|---|---|---|---|
| 64 batches of 250 by position | None in 60 s; 590 MB | All in 0.6 and 3.5 s; 200 MB | All in 36 s; 186 MB |
| 200 batches | None in 60 s; 1,099 MB | All in 4.5 and 4.9 s; 264 MB | 105 and 107 in 60 s; 266 MB |
| 200 batches under 1 GiB | The replica dies | All in 5.7 s; 257 MB | |
| Longest ordinary batch beside ten that wait for the index | 9.9 s | 89 and 97 ms | |
| Median ordinary batch beside returns of a payment that has 100,000 | 1,140 ms | 4 ms | |

Concurrent reads were not the only use of memory: each found original also pointed into its block, which a call kept until it ended. Originals are now copies.

Workers serve whole calls in order, and a call waits for half of its timeout at most. Sharing them among all calls lets none finish, and so does starting a call just
before its deadline. There is no cache of blocks, because the index is on by default and answers positions too.

The sum of earlier returns was read by the dispatcher, which every payment passes, and forgotten at the next payment. The caller now reads it before the return is queued.

## The model test

| Change that reverts a fix | Seeds of 20 that fail | First failure |
|---|---|---|
| Identifiers match any kind | 20 | 8 pay a party that was not named; 12 give a false refusal |
| The original's accounts are ignored | 20 | 12 and 8 |
| A return's ID expires | 18 | 4 execute twice; 14 refuse a request that has executed. With only the history checked, 13 execute twice |
| The record is not looked up | 20 | 16 refuse a request that has executed; 4 give a false `duplicate_id` |

Its first 16 seeds all failed, for two faults that no finding listed:

- The paying gateway learned a new cutoff only from its poll, so an expired ID was `duplicate_id` for up to 0.5 s, or for as long as a replica gave stale hints. It now
  orders a read before it refuses a duplicate of a dated payment. That refusal therefore needs a quorum.
- A standby answered a lookup from a dated record if its own clock said that the record was young. After block time had jumped, that was a payment whose ID another had
  taken. It now asks the payer, and uses its clock only if none answers within a second. The payer confirms a record that may have expired since its last ordered read.
  Confirming every dated lookup would be exact, but costs a block each and fails without a quorum.

Since then 1,640 seeds have passed, and 24 more under the race detector.

## The business day in outcomes

A dated result already held it. For undated ones a query of the block's day would add a round trip, and make known outcomes depend on the replicas. Version 3 puts it in
the result instead, for 4 bytes. Verifiers skip unknown tags but refuse unknown JSON fields, so receipts omit it.
