# The promises of v0.6.0, and their check

Of 274 promises, 202 were checked, 33 were checked in part, and 39 could not be checked. None was found broken beyond the [known issues](../README.md#known-issues), which the load avoids or the checker exempts (W2001, W2002, W3017).
The check records clients' requests under random faults, on 4 to 7 replicas at a few hundred payments a second, and adds 11 directed scenarios. Internal promises, such as durability before a vote, count as checked by their effect alone.
The verdicts come from builds shortly before b41fdbe2. A model that wrote none of the product made the [final check](#final-check-of-b41fdbe2) of that commit.

## New and changed promises

| ID | Since v0.5.0 | Promise |
|---|---|---|
| IS-08 | New | A pacs.028 gets an outcome only if all that it states is true of the payment, and only for a message that carried it. |
| LE-24 | New | A return has a `return_warning` unless the payer's own payments confirm it. |
| SA-05 | New | A mistyped IBAN under a mapped code gets 409, and is not sent to the cluster. |
| SA-06 | New | A return debits the settlement account that received the payment, or the current one for another customer. |
| TK-01 | New | After `reassign-accounts`, a resend or cancellation of the former member's payment gets its first outcome. |
| TK-02 | New | A changed copy of such a payment pays nothing, and its status is `unknown`. |
| TK-03 | New | A lookup by UETR finds the former member's payment. |
| TK-04 | New | A pacs.028 or a lookup by ID about it never denies it. |
| TK-05 | New | The former member's cursor, or the replacement that the error names, continues its stream. |
| FI-23 | New | The Node.js verifier accepts the same receipts as `receipt verify`. |
| KY-08 | New | `keys rotate` replaces no key before the ledger holds its handover. |
| PR-08 | New | An unreadable key file is an error, and never shows an own payment as `sealed`. |
| PR-09 | New | A payment that reaches a gateway 2 s after a rotation or a move is not encrypted for the retired key or the previous owner. |
| DR-05 | New | A new cluster can start from a survivor's exports of accounts and settings. |
| GW-03 | Changed | A repeat gets the first outcome, also a rejection, with `repeated` true. A participant's funding always gets `not_authorized`. |
| GW-04 | Changed | A used ID or UETR with any changed field, also a private detail, gets 409 `duplicate_id`, or `expired_date` if its date has left the window. |
| GW-05 | Changed | A 409 pays nothing and uses up no ID. Its status is `unknown` for `duplicate_id`, `expired_date`, `unreadable_envelope` and a refused cancellation, and otherwise `rejected`. |
| GW-10 | Changed | An undated ID, and from version 6 a cancelled one, is held for ever; a dated one for the window after its `business_day`. |
| GW-19 | Changed | A faulty replica can neither omit nor invent a payment in a stream. The reserved stream may skip a payment that has ended or is overdue. |
| CA-01 | Changed | A payment that was reported as cancelled never settles, from version 6 also not under a later date. |
| CA-11 | Changed | A delayed status change or setting cannot undo a later one. |
| PS-03 | Changed | With `strict`, the first error or refusal ends the stream, and no later line executes, except after a 504 and then in order. |
| AC-09 | Changed | The reserved stream without a cursor has everything that still waits and is not overdue. |
| AC-11 | Changed | A deadline over 70 s ahead is `invalid_deadline`, and too many reservations `reservation_limit`. |
| IS-04 | Changed | An `INST` payment waits for acceptance, and is refused without a deadline. |
| OP-24 | Changed | The upgrade from v0.5.0 is rolling, and version 6 activates once every voter supports it or a quorum votes. |
| OP-25 | Changed | v0.6.0 opens the data of every release, and history keeps its rules. |
| UP-01 | Changed | Under version 6, a replica of v0.5.0 exits 78, and its gateways keep working. |
| UP-03 | Changed | `--max-protocol-version 5` prevents the automatic activation, but not a voted one. |
| UP-04 | Changed | Under version 5, a firm can go back to v0.5.0 with its data, and cancelled payments stay unpaid. |
| SE-04 | Narrowed | With `read-own`, a payee sees no rejected payment, unless that was reserved for its decision. |
| SE-05 | Changed | A damaged or truncated token file grants nothing and raises a warning. |
| SE-22 | Changed | A new transfer, its cancellation or a decision beyond a token's amount or accounts gets 403, and its request sends nothing. |
| AU-01 | Changed | An audit line names the token before a payment or administrative action is signed, and no line is deleted by default. |
| AU-03 | Changed | Neither a kill nor a power loss loses the audit line of a change. |

## Checked in part

- **One case only:** the `settlement` status, a named problem for all that needs an operator, pruning only archived blocks, the report of lost archive files, `--can-replace-disk` and `--can-remove`, token checks before forwarding, TLS and its reload, token expiry, client certificate expiry, unknown settings and the fingerprint, refused unsafe membership changes, a removed member's exit, the owner and timeout of key commands, a rotation with unloadable next keys, the scope of a signed vote, and the stability of governance keys.
- **Only through gateways or commands:** `client`'s single execution, session order, failover and following of rotations, and the retries of `paymentclient`.
- **A clause was not exercised:** a retired key on later envelopes (only by reproductions), a receipt's secrecy about other payments, `return_warning` on a false return, closing an empty account, the camt.053 schema, the timing of a participant's rotation or suspension, its limits other than reservations, interrupted `archive` and `prune`, request limits other than 413 and overload, token limits on decisions, a site's return without a rotation, and data from before v0.5.0 (which the final check then opened).

## Could not be checked

- **Needs a larger cluster or a timed load on over 2 CPUs:** 40,000 payments/s on 31 replicas, the 4.83 s bound behind ten faulty leaders, the bound on a rejoin, no silent rejoiner one sequence behind, the tenfold bound on execution cost, a statement's constant memory, 14,000 participants, and the isolation of tokens' uploads, members' budgets, faulty participants and listeners' descriptors.
- **Not visible in a record of requests:** views only from new-view certificates, a return without suspicion of the leader, isolation of a flooding peer, the stop of a diverged replica, the bound on a claimed lag, no staleness caused by liars, evidence of equivocation, and a power cut during repair.
- **Needs a client of the internal protocol or another application:** `client.ErrRefused`, an application's panic, ledger commands on another application, the limits of a participant's queries, a wrongly encrypted payment, authentication between gateways, connections only with current keys, no data for a removed member, no decision by a client key alone, refusal of a fork by retired keys, and malformed client frames.
- **Needs a wrong system clock:** a corrected clock step closes no day, nor do clocks over 25 hours ahead, and deadlines get 503 at a skewed gateway.
- **Not set up:** a stalled archive and a foreign or unsafe location (no S3 service), privacy after the activation of version 5 and single payment beside a gateway of v0.4.0 (that release was not run), safety under any tuning, and the manual's commands as printed.

## Final check of b41fdbe2

- **The checker can fail,** as its author's earlier runs show. It reports 19 promises or groups as broken on v0.5.0, where 4 of the 5 directed scenarios that were run fail too. It also fails on each of 19 mutations of a passing record, such as a lost payment, a false 404 or a revoked token that pays.
- **Its relaxed rules** follow the changelog, but three were wider than it. GW-03 exempted a participant's funding before version 6 too, and GW-05 accepted the old status until the activation, also from upgraded gateways. Any `PDNG` after an outcome passed while the member had a gateway of v0.5.0, although that release's bug (W3004) is known only at a gateway that is cut off. That exemption followed a failure of seed 202, about 8 s into an upgrade run, whose record was not kept. A fourth change, which the changelog does not name, accepts `expired_date` while a key handover is missing. A copy with the first two narrowed and the last two removed passed the three records of seed 505.
- **GW-19 is weaker than in v0.5.0.** The changelog names only overdue payments, and the [manual](../docs/integrating/acceptance.md) also ended ones. With seed 505, the old rule would have reported 13 overdue and 6 ended payments as missing. All 136 that still waited were present.
- **Every first run passed,** on 2 cores of a loaded machine: the rolling upgrade from v0.5.0 with its clients, the data of all five releases, a joiner's offline statement, and with seeds 404 and 505 three records (faults, a liar, an upgrade with a takeover) and the 11 scenarios. The six records have 130,271 calls and 150,804 payments.
- **Three reproductions needed a new set-up,** and pass with their assertions unchanged. For a standby of v0.4.0 (W3007), the replicas stay at version 5, or the script waits for 6; each lookup gets 503. For the false creditor (W3010), the envelope names the gateway key, because version 6 refuses an earlier one; both verifiers accept the true receipt and refuse the false one. For the stale replica (W3011), the rotation needs `--without-handover`; the statement is refused. Each still shows its bug with the program or verifier of v0.5.0.
- **Two reproductions with S3 have no result.** Rebuilding an outbox and starting a participant's stream from S3 both stop in their set-up, whose 3 GB file system fills. They [pass with a larger one](final-check-of-v060.md#reproductions).
