# Encoding and indexing cancellations and refusal records

A 404, a 409 and a cancellation must survive takeovers and lost disks. The outbox already proves payments against the ledger's counts and digests,
so both new records take that path. Three things had to be decided.

## Their form under protocol version 4

An upgrade can last for weeks, and the ledger of version 4 records only transfers.

| Cancellation as | Verdict |
|---|---|
| A transfer of zero | The first plan. It loses the amount, and a full reference leaves no room for it. A resend could not be compared, and no receipt could show the payment |
| A return of an impossible original | Lossless and unforgeable, but a funding would skip the checks across agents |
| The amount plus a large negative offset | Cannot cover all amounts, and 5% of random 64-bit amounts would look like cancellations |
| **The negated amount, with a marker in the creditor's member** | Chosen. The ledger checks the amount first, so the member has no effect. It is lossless for every payment that could settle |

A client of a v0.4.0 gateway can write either form on purpose. It gains nothing: its token can already use up an ID, and can cause a refusal with a 409.

One limit remains under version 4. The ledger compares fundings across agents by their bytes, so it cannot tell that a cancellation matches another agent's settled funding.

## Finding them

A second lookup under a derived key would double the index reads of every payment. So a refusal is indexed under its subject's own key, and one probe finds both.

Polling then gives one key thousands of records, and reading them all would make the polling quadratic. A refusal therefore has a second key. From four
locations on, the lookup probes that key too, and the difference of the two lists is the payments. Refusals are read from the newest, until one is old enough.
With 1,999 refusals around one payment, a lookup reads 2 records. It still lists all locations, at 16 bytes each.

`BenchmarkGrowth` with `-payments 1000000 -sample-time 700ms`, alternately on 4 cores, gave these µs of CPU time to look up and store a payment (the mean of five sizes):

| Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| v0.4.0 | 7.6 | 7.6 | 7.8 |
| With refusals and clean IDs | 8.0 | 7.5 | 7.8 |

## Telling the two kinds of index apart

An index of v0.4.0 lacks the new keys, and v0.4.0 must be able to start on a later outbox while version 4 is in force.

| Marker | Verdict |
|---|---|
| A new format of the manifest or its state | v0.4.0 would refuse to start, or discard the records |
| A field of the state that v0.4.0 preserves without reading it | Built first, and wrong twice. v0.4.0 can rebuild the index without touching that field. And it takes an entry whose key it cannot derive for damaged records, so it would discard the outbox at the first lookup of a refused ID |
| New entries under a neighbouring hash, which v0.4.0 never looks up | Doubles the false positives of every filter, and with them the disk reads |
| **The context of the signature** | Chosen. v0.4.0 sees an unsigned outbox or checkpoint, rebuilds the index and proves the records, as after a key rotation. Whatever it signs is known to lack the keys |

The upgrade reads every record once, the partitions in parallel, and adds only the missing entries. The way back costs a full proof.
While releases are mixed, a checkpoint of the other release is read in full before the gateway pays.
