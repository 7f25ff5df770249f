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

## Wrong guesses

- Clients first dropped a connection when its replica announced an address. The replica was still at the old one, so with one other replica down the announcing
  command lost its quorum.
- `receipt verify` ignored the proofs beside the cluster file, and accepted the receipt of a fork that retired keys had signed. A test with real processes found it.
- The checker verified every certificate under the genesis committee, which no scenario had noticed because none changed the epoch.
