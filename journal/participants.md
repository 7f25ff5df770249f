# Participants

The goal: 1,000 member firms, of which tens run a replica. [The manual](../docs/operating/participants.md) has the behavior, limits and figures.

## Decisions

| Question | Choice | Why, and what was rejected |
|---|---|---|
| Where they are listed | In the executor's state, outside the epoch's configuration | An epoch for each rotation would add a proof to every receipt, and 10,000 entries to every header's committee |
| Numbers | One range: from 1,024, or directly after the replicas in a cluster from `init --participants` | The core indexes arrays by member and keeps its 1,024. Dense numbers would need placeholders in the configuration, and a translation would touch every result. Generated accounts belong to member i mod n, so a trial cluster needs dense numbers, and admits no replica instead |
| Key numbers | Two fixed ones each, from 8,192; a rotation resets the sessions and the fence | Numbers have 2 bytes. An envelope adds the generation |
| Who checks a signature | A request carries its public key, under its digest. PREPARE checks the signature, and execution that the key is in force | A vote then needs no executed state. A run of requests under one signature has one public key |
| Key proofs at admission | Only the proposer's command verifies them | 500 applicants would cost 1,500 verifications in one block. A key is never admitted twice, so a stolen public key only blocks its owner's admission |
| Lanes | No lane of their own: all share one quota in each origin's lane, and a queue of their own before it | Headers and the mempool do not grow. A flood of participants slows only participants, in equal turns |
| Completeness of incoming payments | Links in the results, and f+1 digests of each page | The plan was a count and digest of incoming records in the ledger. That hashes each payment twice, and a replica would still need an index to find the blocks. The links are the index, cost 3 to 5 bytes each, and work on archived blocks. The result chain covers them |
| Day totals | Linear: a participant against the rest, and all participants as one member | Pairs grow with the square: a million a day at 1,000 members. A participant gets its bilateral figures from its statement |
| Gateway | The same code. `query.Reader.ReadEntries` returns only the member's entries | A change of key restarts the gateway, since no epoch announces it |
| Stale envelope keys | The ledger refuses an envelope for an earlier key of a participant | Otherwise a payer would use a leaked key for ever |

A cluster without participants has the same results, snapshots and day reports as before.

## Open

- Each bank code takes a motion, so 500 banks with IBANs take one vote and 500 motions. An applicant could carry its codes.
- Nothing has been measured with 31 voters, on separate machines, or above 1,000 participants. With 10,000, the polls of idle gateways need a push or a longer interval.
- The scenario with 1,000 has not passed: it has only run on 4 CPUs, which it saturates. Four of five runs did not finish, and one of them had not recovered two minutes after its load ended.
  The suspected cause is that a query goes to further replicas after 400 ms and a handshake is repeated, so a slow process adds to its own load. Run it on 16 CPUs first, and then consider a longer hedge delay for participants.
- The simulator and the reference checker have no participants; the scenario in `internal/testing/participants` and the command tests cover them.
- Closed days of participants are never dropped: 8 MB a year for each 1,000.
- A link tells the payer the payee's previous block. See [W1790](bugs/w1790-link-shows-a-block.md).
- `keys hand-over` of a former participant's key opens its envelopes online, but not in an offline export or statement unless the member has a retired key of its own.
- No proof tells a removed participant that it has left, so its gateway does not exit.
