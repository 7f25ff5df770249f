# Participants

The goal: 1,000 member firms, of which tens run a replica. [The manual](../docs/operating/participants.md) has the behavior, limits and figures.

## Decisions

| Question | Choice | Why, and what was rejected |
|---|---|---|
| Where they are listed | In the executor's state, outside the epoch's configuration | An epoch for each rotation would add a proof to every receipt, and 10,000 entries to every header's committee |
| Numbers | One range: from 1,024, or directly after the replicas in a cluster from `init --participants` | The core indexes arrays by member and keeps its 1,024. Dense numbers would need placeholders in the configuration, and a translation would touch every result. Generated accounts belong to member i mod n, so a trial cluster needs dense numbers, and admits no replica instead |
| Key numbers | Two fixed ones each, from 8,192; a rotation resets the sessions and the fence | Numbers have 2 bytes. An envelope adds the generation |
| Who checks a signature | A request carries its public key, under its digest. PREPARE checks the signature, and execution that the key is in force | A vote then needs no executed state. A run of requests under one signature has one public key |
| Key proofs at admission | The proposer's command verifies them, and [from version 6](bugs/x2028-foreign-key-admitted.md) the ledger at the decision | 500 applicants cost 1,500 verifications in one block, which no single voter may cause |
| Lanes | No lane of their own: all share one quota in each origin's lane, and a queue of their own before it | Headers and the mempool do not grow. A flood of participants slows only participants, in equal turns |
| Completeness of incoming payments | Links in the results, and f+1 digests of each page | The plan was a count and digest of incoming records in the ledger. That hashes each payment twice, and a replica would still need an index to find the blocks. The links are the index, cost 3 to 5 bytes each, and work on archived blocks. The result chain covers them |
| Day totals | Linear: a participant against the rest, and all participants as one member | Pairs grow with the square: a million a day at 1,000 members. A participant gets its bilateral figures from its statement |
| Gateway | The same code. `query.Reader.ReadEntries` returns only the member's entries | A change of key restarts the gateway, since no epoch announces it |
| Stale envelope keys | The ledger refuses an envelope for an earlier key of a participant | Otherwise a payer would use a leaked key for ever |

A cluster without participants has the same results, snapshots and day reports as before.

## 1,000 participants on one machine

The scenario with 1,000 first ran on 4 busy CPUs: it took 21 s once, five runs timed out, and one never recovered. The guess was a congestion collapse through hedged queries and repeated handshakes.
**That guess was wrong.** On 16 CPUs it still never finished, with a third of them idle, and a voter's query workers were busy for only 0.2 s of each second.
The test had discarded the gateways' logs. They showed `too many open files` 5 s after the start: one process held all gateways, the test's clients and its proxy, under a limit of 20,000.
A gateway takes 11 to 15 descriptors, and more for each business day in its indexes. Each failed write of an outbox ended a paying session, whose restart failed in the same way.
`viewsync local` had the same design, with 14,000 open files when idle.

Both now run the gateways in child processes of 100. Dividing the limit among the gateways was rejected: their fixed descriptors alone take over half of it. No timer or hedge was changed.

| Run, with 4 voters and a payment every 2 s from each participant | Pay again, streams complete |
|---|---|
| 1,000 in one process, 16 CPUs, cut of 60 s | Not within 200 s |
| 1,000 in ten processes, 16 CPUs, cut of 60 s, seeds 1 and 2 | 0.8 s and 1.1 s; 1.1 s and 1.4 s |
| 400 in four processes, 2 CPUs that other work also used, cut of 15 s | 14.8 s and 18.0 s, which fails the limit of 10 s. The check of the days had not ended after 110 s |

The last run has about twice the load that its CPUs can serve. It recovers, but slowly. A disconnected gateway also takes about 1% of a CPU more than a connected one.

## Closed days

The ledger kept 22 bytes for each participant and day without a limit, 8 MB a year for each 1,000. It now keeps 400 closed days, so that a firm can still get the statements of its last financial year.
The 35 days of the flows would be too few for that. An expired day keeps its blocks, which the incoming index and returns need, and has no members.
Selecting the oldest retained day instead, as for a date before the first day, would have produced an empty statement in place of an error.

## Decisions of a participant

The gateway split decisions by the request size of a member with a replica, not by a participant's 15 KiB. The client refused such a request, so a call with 250 decisions was retried without end.
The release of overdue reservations used the same function. `TestParticipantDecidesManyPaymentsInOneCall` covers the fix.

## Open

- Each bank code takes a motion, so 500 banks with IBANs take one vote and 500 motions. An applicant could carry its codes.
- Nothing has been measured with 31 voters, on separate machines, or above 1,000 participants. With 10,000, the polls of idle gateways need a push or a longer interval.
- In the scenario, a gateway sends about 17 queries a second. About half are polls, which [slow down](bugs/r2043-polls-of-participants.md) at most fourfold when the voters are busy.
- The simulator and the reference checker have no participants; the scenario in `internal/testing/participants` and the command tests cover them.
- A link tells the payer the payee's previous block. See [W1790](bugs/w1790-link-shows-a-block.md).
- `keys hand-over` of a former participant's key opens its envelopes online, but not in an offline export or statement unless the member has a retired key of its own.
