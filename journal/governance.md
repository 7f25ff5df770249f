# Deciding epoch changes

Epochs existed, but something had to say which configuration comes next. Proposals and approvals became ordered requests, so all replicas derive the
same answer from replicated state, and a replica that was away needs no operator.

## One pending configuration, or several

The first design froze one pending configuration until the epoch ended. A joiner that never starts, or a version that too few builds support, then
blocks every later change, including the suspension of a leaked key. Options, of which only the last was built:

| Option | Problem |
|---|---|
| A deadline for the head of the queue | An idle cluster has no block time, and a real joiner may need hours |
| Each replica approves the first change that looks feasible | Faulty replicas can make local views differ, and split the approvals |
| Merge all decided changes | One infeasible part blocks the rest |
| Each decided proposal is a candidate, and replicas approve all | One epoch per change; a 100-byte message per candidate and peer |

Safety does not depend on approving only one: the header that commits decides. A replica approves only an epoch that it can run, with its next key and the
version, so the second quorum really means availability. The second quorum alone does not show that a joiner has caught up, since 31 old voters satisfy
the quorum of 32. Voters therefore sign a promotion only after the joiner has.

## Requests in flight at a rotation

Retiring a key closed its sessions, so every rotation would have left outcomes unknown. Two epochs per rotation with a grace period keep a leaked key
alive, and a query for the retired key's replies needs a second recovery path in every client. Instead the new key inherits the sessions and reply caches,
the client signs its requests again, and the executor also compares a repeat under the previous key. Session numbers in the upper half are not inherited,
or a holder of the old key could use them all up. The gateway opts out, because the ledger's paying session names a key: it claims again and reconciles,
as after any failover.

## The commit gap

At 7 replicas an ordinary epoch installed its first view in about 7 ms, but the leader's own rotation took 190 ms. Peers close the connections of the old key just as they
send their claims; a dial failed while one end was still in the old epoch and then waited for a tick, and the claim waited for retransmission. Keeping the old
connections for a grace period would let a retired key speak. Now redials start at 4 ms early in an epoch, and a new connection repeats the claim or the
NEW-VIEW. The two were made together, and their separate gains were not measured.

One run each at 31 replicas, 3 million accounts and 40,000 payments/s, with data in memory, on 32 cores with a load average above 50, so the times are noisy:

| Scenario | Longest commit gap | Rejoin |
|---|---|---|
| All 31 rotate, in 13 s | 0.212 s | |
| 31 to 34 to 28, in two runs | 0.076 s; 0.059 s | |
| All 31 replaced, in 63 s, with only 300,000 accounts | 0.168 s | |
| Cut off across 35 epochs; then from an empty disk | 0.080 s | 0.43 s; 1.77 s |
| Three observers, one paused and one killed | 0.088 s | |
| Rolling upgrade; with one left behind | 0.055 s; 0.075 s | Worst restart 1.45 s; 1.98 s |

### The gap of 0.41 s was no epoch change

One run of members-replace-all had four view changes for overdue requests and a gap of 0.408 s. The suspects were connections to new members, a joiner that
leads too early, a leaver's lane, and the deadline that a leader inherits from the previous epoch. The logs show none of them. The view changes came in
two pairs, each beginning over 2 s after the last epoch had installed its view. Each pair falls inside the only periods in which another scenario on the same
machine started 31 processes that each generated 3 million accounts:

| Seconds, on one clock | First pair | Second pair |
|---|---|---|
| The other scenario loads its states | 7.0 to 11.6 | 54.7 to 59.5 |
| View changes | 9.3, 10.5 | 56.8, 58.4 |

The first joiner then needed 5.5 s to load its state, against 1.3 s for the third. This is a correlation; the overload was not reproduced on purpose.
The only other gap above 0.25 s, 0.273 s in upgrade-all, is from a run beside three other scenarios. No code was changed for either.

Where the time of an epoch change goes, in ms after the first replica adopts the epoch, as median (range):

| | 62 epochs of replacements | 31 key rotations |
|---|---|---|
| A quorum has adopted the epoch | 5 (3–13) | 5 (3–12) |
| The leader has its claims and installs the view | 10 (6–23) | 10 (7–56) |
| A quorum has installed the view | 14 (8–31) | 14 (11–60) |

The 60 ms is the leader's own rotation, which replaces all its connections. A change of the voters moves the lead, because a view's leader is an index
into them; in members-replace-all that happened 31 times and cost nothing measurable.

One run each on 6c1b5e9's code, as the only scenario, with data in memory and raised CPU priority beside other work at a load average of 130 to 320:

| Scenario | Longest commit gap, s | View changes |
|---|---|---|
| members-replace-all | 0.059 | 0 |
| members-rotate-keys | 0.077 | 0 |
| members-31-34-28 | 0.045 | 0 |
| members-cut-five-epochs | 0.099 | 2 |
| members-observers | 0.037 | 0 |
| upgrade-all | 0.026 | 30, for the restarts |
| upgrade-one-left-behind | 0.029 | 31, for the restarts |

All seven passed. Three targets were missed: the worst restart of the two upgrades took 1.01 and 1.09 s against 1 s, and the p99 with failed observers was
1.84 times that without, against 1.5.

An hour later the shared machine was about half as fast. Run one after the other, members-rotate-keys had a gap of 0.120 s on the same binary and 0.115 s on 46a9d3b.
In that period members-cut-five-epochs passed twice, with gaps of 0.133 and 0.105 s, but its cut replica rejoined in 0.78 and 0.53 s against 0.5 s, where it had taken 0.09 s.
Two runs of members-replace-all completed every replacement and were ended by a time limit of 150 s, so they have no verdict. The one on 46a9d3b had no view change.
The one on 2f339b9 would have failed with one: 12 s after the last epoch, a write of the leader to its log in memory took 0.6 s, and it handed over as degraded.

## Wrong guesses

- Clients first dropped a connection when its replica announced an address. The replica was still at the old one, so with one other replica down the announcing
  command lost its quorum.
- `receipt verify` ignored the proofs beside the cluster file, and accepted the receipt of a fork that retired keys had signed. A test with real processes found it.
  That fix covered one command of four: `day verify`, `verify-evidence` and the audit of an archive also started from genesis. A search for every use of the
  genesis committee found them.
- The checker verified every certificate under the genesis committee, which no scenario had noticed because none changed the epoch.
