# The CPU cost of clients, honest and not

All runs used 31 replicas on 32 shared cores. The same binaries gave a K=1 peak of 45,000 and of 61,000/s six
minutes apart, so profiles are better evidence here than peaks.

## The peak with one instruction per request

I expected system calls and single verifications in the frontend to limit it. The profile says otherwise:

| Part | Share |
|---|---|
| Replica: checking the signatures of batches | 60% |
| Replica: the whole frontend | 7% |
| Generator, 2.1 cores: signing | 41% |
| Generator: decoding and counting replies | 20% |
| Generator: system calls; scheduler | 7%; 5% |

**A longer send interval.** At a fixed 20 ms instead of 3, the frontend fell from 7% of a replica to 4% or less, because
an origin verifies in groups. That run saved 66,459/s against 61,211. A fixed 20 ms would double the latency of a
light load, and a share of the whole latency would penalize long links. The interval is therefore an eighth of the
latency above the lowest seen, at most 25 ms.

The gain does not show in the peak. Alternating the old and the new client, with [hedging](client-hedging.md), against the
same replicas gave 50,647, 56,982 and 57,043/s against 57,304, 55,037 and 54,555. The generator's CPU time fell from 15 to 14 s.

**Not built.** Reusing decoded replies and tallies would save an estimated 0.3 cores of 28. At the K=100 peak the
generator takes 1.4 cores, of which 23% makes payments and 17% is the scheduler. A table in place of the Zipf formula
would save 0.1 cores at most.

## Misbehaving clients

| Scenario | Cores added to the replicas' 17 | Of which |
|---|---|---|
| `clients-invalid` | 3.4 | Handshakes 0.26, reading frames 0.3, replies 0.2. Most of the rest orders valid requests: replays, foreign debtors and the sessions that they open, each a batch for 30 replicas |
| `clients-never-read` | 1.9 | Subscriptions 0.6 |

Refusing invalid input is therefore cheap. The p99 of `clients-invalid` came from its first 150 ms, in which twenty clients
start and make 620 handshakes at once: 116 ms for the phase, against 36 to 51 ms in later half seconds. With those
clients moved out of the load generator's process it was 59.9 against a fault-free 33.8, still a miss at 1.8 times.

A subscription copied the list of recent blocks, 8 KiB, and could replay 2 MiB for a charge of 128 KiB. It now takes a
snapshot without copying and is charged for what it replays. `clients-never-read` had 1.45 times the fault-free p99 before
and 1.49 after, so this bounds the worst case and gains nothing measurable there. `clients-flood` had a p99 of 182 ms
against its target of 1 s.

**Not built.** Throttling a member after invalid input would improve the scenario, but an attacker would just omit that
input, and one faulty client would delay its member's payments. A rate limit on handshakes would delay the
reconnection of thousands of clients after a restart.
