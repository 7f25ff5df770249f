# The final check of v0.5.0

A model that wrote none of the product made this check. It tested the running programs from outside, first to break them and then on the frozen commit, **de7f2bef**.
Up to 58142a68, the later Go changes are in tests only. All runs shared one 32-core machine with CI and the soak test.

On that commit, no run lost a payment, paid one twice or got a wrong answer, except for the known issue W20. The failures are in bold below.

## The promises

The [client record](../docs/internals/client-record.md) defines the names in the last column.

| Promise of the README and the manual | Checked by |
|---|---|
| A saved payment is never lost or reordered | `true-outcomes`, `balances`; the two random fault runs |
| Correct replicas execute the same request at each sequence | The random fault runs, which compare each replica's history; `verify` after the upgrade |
| A view comes only from a certificate | **Not visible to a client.** The run with Byzantine replicas shows only that their false claims did no harm |
| A reconnected replica catches up within 10 s | The reproductions R4 to R9, on small clusters. Not the client record |
| Without a quorum, nothing commits inconsistently | The halts and partitions of the client record |
| An ID settles once, and no unmade payment is reported settled | `executed-once`, `requested`, `one-first-outcome`, `true-refusals` |
| A cancellation, a 404, a 409 and the AG09 of a pacs.028 are final | `final-cancellation`, `final-404`, `final-409`, `true-absence` |
| A 503 or a 412 had no effect, and retries have `Retry-After` | `requested`, `valid-responses` |
| Batches, ordered streams and status changes keep their order | `batch-order`, `status-order` |
| Streams, statements, day reports and receipts agree with history | `true-outcomes`, `true-days`, `one-final-outcome` |
| An account is opened once, and stays | `opened-once` |
| Both banks get one final outcome of a reservation, by its deadline; also participants | `same-final-outcome`, `decided`, `deadline`, `conservation`, `no-reservation` |
| Both banks read the private details, also after a rotation | `private-details` |
| Other members read no details and no IBAN behind a settlement account | A third member's stream and receipts, without faults |
| Returns never exceed their original; each payment has an audit line | The mixed-request run |
| Token limits, client certificates, key commands and the governance key | Scripts without load, on the commits that added them |
| The upgrade is rolling and has a way back; data of every release opens | The upgrade runs |
| Archives, restores, checkpoints, monitoring and file rules | Only as far as their reproductions go |

The record now also has pacs.008, pacs.004, pacs.028 and pacs.002, receipts, statements, day reports, pages of the stream, defundings and openings.
It still lacks `/v1/members`, `/v1/position`, receipts by position, camt.053 and resumed statements, and it does not verify a receipt's signatures.

## First results on de7f2bef

| Run | First result |
|---|---|
| Client record: `current`, `released-replica`, `released-gateway` and `upgrade`, 16 seeds each | 64 of 64 pass: 1,781,651 exchanges, 228,659 payments, 1,225 faults |
| Instant payments between members with a replica, 16 seeds | 16 of 16 pass |
| Instant payments between participants, 16 seeds | **7 of 16 fail**, by a fault of the checker; see below |
| All 165 reproductions of earlier bugs | 162 pass. **W20, one of R8 and one of L14 fail**; see below |
| Four replicas under random kills, pauses, partitions, key changes and empty, old and damaged disks, 150 s | No violation in 124,257 payments |
| Seven replicas, of which two are Byzantine, with 28 other faults, 120 s | No violation in 8,761 payments; the longest took 3.9 s |
| Mixed valid and invalid requests of three members, one a participant, while gateways are killed and lose their outboxes, 25 s | No violation in 10,915 payments |
| Pipelined requests and payment streams over TLS, directly and through nginx, while gateways are killed and paused, 25 s | No violation in 104,803 payments |
| Seven replicas of v0.4.0 under load, one at a time: to this build with `--max-protocol-version 4`, back, and forward to version 5 | 109,452 payments, each once; balances right; no response gap above 0.09 s. A cancelled payment stayed unpaid under v0.4.0 |
| Data of v0.1.0, v0.2.0, v0.3.0 and v0.4.0, with 40,000 payments each and two of four replicas killed | All open and reach version 5. Exports, balances and repeated outcomes are equal; old receipts and `verify` pass |

```sh
go test ./internal/testing/clientrecord -timeout 0 -run PromisesHold -parallel 2 -seed 9000 -seed-count 16 -duration 20s -clients 60
```

The other runs are scripts outside the repository.

- **The participants.** With 120 concurrent payers, a participant got `reservation_limit`, a documented outcome that the checker did not know. Since 58142a68 it accepts that outcome for a participant that has made 256 reservations.
  That count is only an upper bound of what the ledger holds, because no response shows when a decided reservation is collected. The seven seeds then passed, and three of them reached the limit again, with at least 101 undecided reservations.
- **W20** is a [known issue](../README.md#known-issues) without a fix.
- **R8.** Behind 6 Mbit/s, the lag from 10 s after the heal was up to 3.1 s, against a limit of 3 s. This is [the remaining lag](bugs/r8-thin-link-rejoin.md#a-remaining-lag-in-the-first-case), which the known issues had omitted.
- **L14** ended with ENOSPC when the machine's disk was full. A second run passed.
- The reproductions ran four at a time on 4 cores, and those of rejoins and overload two at a time on 9. That is less than the 3 and 8 cores that each asks for.

Nine reproductions ran with an adapted set-up and their original assertions. Unadapted, each had failed on 078896ee:

| Scripts | Adaptation |
|---|---|
| W2 and two of W4 | A status change sends the fencing token of its 412 |
| W10, W14 | The upgrade from v0.2.0 passes through v0.4.0 |
| Three of L1 | They wait for later segment numbers, since none is reused |
| One of L11 | Its load has a fixed rate, so that [the gap fits its deadline](bugs/l11-abandoned-backfill.md) |

## What the check found before the freeze

| Find | Fix |
|---|---|
| One invalid amount in a payment stream with `order=strict` ended the replica's process with a panic | 8e7fe473 |
| A pacs.002 that was marked as a test, had a misspelled rejection, or named another payment's `OrgnlTxId` settled a reservation | 0859c18e |
| A pacs.028 reported ACSC for a payment that was never made and shared only its `TxId` with another. It reported AG09 for a settled payment that was incoming or had left the window | 7a04322e, 0859c18e, 8098a75c |
| `keys protect` exited with 0 and destroyed two keys if the vault command overwrote one entry | 27f9f5d2 |
| A store that requires `Content-Length` accepted no checkpoint over plain HTTP, because the lease was empty | da5c67bd |
| M1018, a gateway that reports `paying` with a retired key, was still open and was no known issue | 66a6ee65 |

Nothing was found in `accounts load`, settlement accounts, acceptance, overload during a halt, token limits, the audit log, client certificates or the governance key, or by the race detector under the mixed requests.

## Changed tests

The check read these changes, and found each test as strict as before: `TestBatchBeyondTheDecodedBudgetIsRefused`, which fails without the budget; 90dfc6c5, 0659fc00, ab1563cf, b9a2a642, 7a34f876 and 4ea92719; the participants' gateways in child processes; and the three [restored tests](weakened-tests.md).
Commit 4be603ec had stopped expecting R271 on the faster disks, which d972e844 undid. Its remainder only ends an endless loop.

## Scenarios on a quiet machine

These runs are not a part of the independent check. They repeat scenarios that [failed on shared cores](fault-scenarios.md), three times each on 32 quiet cores, alternating with v0.4.0.

| Scenario | Commit | Passes | Passes of v0.4.0 |
|---|---|---|---|
| `restart-and-cut-ten`, `uplink-shared`, `link-60-mbit` | 0ba2c691 | 3 | 3 |
| `liars-fetch-flood`, `uplinks-slow-state-downloads`, `sync-storm` | e12f95f6 | 3 | 3 |
| `clients-flood` | e12f95f6 | 3, with the new bursts | 0, without them |
| `links-all-120-mbit` | e12f95f6 | **2**; the failure is one view change | 1, for the same reason |

## Not checked

- The independent runs had small clusters of real replicas, on one machine. They say nothing about 31 replicas at 40,000 payments a second, 1,000 participants, or any figure of the performance page.
- The client record has no Byzantine replica, clock fault or power loss, and its data was on tmpfs.
- No real S3 service, HSM or service manager was used, and the encryption was not reviewed.
- The scripts for token limits, client certificates, a full audit disk and the governance key were not repeated on the frozen commit.

## The soak hour and the seeds

Both ran once on de7f2bef.

**The soak hour fails** on five [trends](../docs/internals/soak.md#result), with no violation in 288,001,300 payments and 14.4 million retries. It did not have a machine of its own: the other 16 cores ran CI and the runs above,
and the archive's disk filled after 33 minutes, until other files were deleted. The p99 of the first and sixth tenths was over 3 s. The run of v0.4.0, on other hardware, had failed on the p99 (41 to 226 ms) and the gateways' open files (39 to 72).
Its replicas stayed at 343 to 363 MB and its outbox at 20 GB, against 531 MB and 29 GB here.

**2 of 100,000 seeds fail** (8000000 to 8099999, `--liars always`, in two parts). In both, a correct replica suspects a correct leader on a healthy network; neither breaks agreement or loses a request.
Seed 8010302 is [a variant of R1204](bugs/r1204-leader-fetches-a-lane-slowly.md), and 8069633 has not been examined. From the heal to convergence took at most 1.21 s. Until all replicas voted and all requests were saved,
it took 3.6 s at p99 and 49 s at most (8076263), which is within the simulator's bound for that seed and was not examined either.
