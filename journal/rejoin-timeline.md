# The timeline of a rejoin

**Problem.** Ten restarted replicas needed up to 3.5 s with 3 million accounts, and ten empty disks 9.1 s with 30 million (R3306). The machines were
computing, and nobody had looked at what.

**Method.** A temporary build printed the time and the process's CPU time at each step, and `perf` sampled the kernel too. "Separate machines" are 31 virtual machines
with 4 cores, 20 ms round trips and 40,000 single payments a second. Their hosts differ at each start, so only the rows of one table compare. Each row is one run.
Three questions needed them: which steps wait for round trips and which for a core, whether small pages load faster there, and whether checkpoints cause the waves of latency while ten are down.

## A restart

The range over the replicas without steal time, in ms from `main`. Before: eight replicas after an outage of 14 s, two runs. After: nine replicas after 30 s, on other hosts.

| Step ends | Before | After | What it waits for |
|---|---|---|---|
| Log open | 42–102, once 297 | 47–112 | One core reads 32 MB, then some syncs |
| Demand for a checkpoint sent | 205–425, once 545 | 65–156 | Before: five round trips of handshakes, then a certificate |
| Target certified | 283–571 | 163–193, once 258 | The peers' next multiple of their stride, and 20 ms of hashing |
| Snapshot loaded | 136–801 | 151–666 | 0.3 to 1.6 core-seconds, **most of it the first access to fresh memory** |
| Differences fetched | 70–130 later | With the load; up to 200 after a fast one | Three to five round trips |
| Voting | 403–1,004 | 388–722 | Installing and the backlog: 25–70 |

| Ten killed for 30 s, s | Half | 90% | Last, with 42 to 49% steal time |
|---|---|---|---|
| 97401ff3 | 0.75 | 1.14 | 3.33 |
| Now, with the other changes of that day | 0.57 | 0.79 | 2.20 |

## An empty disk with 30 million accounts

The transfer itself takes 0.5 s. The rest is the genesis state, which is its base. On two cores of one machine the rejoin took 13.5 core-seconds:

| Part | Share | Change |
|---|---|---|
| Two scans for bank codes, each of which validated every IBAN | 29% | One summary, with an IBAN check that does not branch on the country |
| The kernel's clearing of new pages | 22% | 54 bytes for each account instead of 71 |
| Generating the IDs | 16% | In groups, without a branch on the template |
| SHA-256 | 7% | None |
| The index | 6% and its pages | Sorted in the memory that the balances then take |

`BenchmarkStartWithEmptyDisk` on four cores, alternately: 3.88, 3.21 and 3.00 s before; 1.72, 1.49 and 1.59 s after. The scans and the generator alone gave 1.77 s.

| Ten empty disks, s | Half | 90% | Last |
|---|---|---|---|
| 97401ff3 | 7.09 | 9.13 | Over 14, with 25% steal time |
| Now | 4.42 | 7.10 | 7.75, with 3% |

Two earlier runs on other hosts, with part of the changes, gave 4.6 / 7.4 / 7.4 and 6.2 / 8.7 / 9.0 s. **The target of 4.5 s for the last is missed.**

## What stands in the way: fresh memory

The same load takes 6.9 core-seconds on the fastest machines and 17 to 18 on the slowest. In the profile of a slow one, clearing pages took three times as long as generating the accounts.
A test program needed 190 to 710 ms to touch its first 192 MB of huge pages on ten of eleven machines, and 3 to 17 ms for most later ones. The likely cause is that the host takes back the guest's free memory.
Only fewer bytes for each account would help: a record takes 37, and its ID about 24.

| Tried or considered | Result |
|---|---|
| No huge pages at all | Restarts of 0.59 / 0.65 / 1.01 s against 0.83 / 1.03 / 2.09, one run each. Execution took about a fifth longer in `BenchmarkBlock`, which would cost the peak. Not chosen |
| Small pages if a probe finds huge ones slow, collapsed 3 s later (commit 6434d6e9) | Restarts of 0.58 / 0.81 / 2.41 s against 0.57 / 0.79 / 2.20; empty disks 4.6 / 8.1 / over 14 against 4.4 / 7.1 / 7.8. Reverted. Probably only a predecessor in small pages leaves small pages that are backed |
| The log's segment in huge pages | Opening took 160–200 ms instead of 45–100 on five of eight machines. Reverted |
| Mapping the records from the snapshot file | Not built, for the reasons in [start-time.md](start-time.md). It would spare a restart 111 of 162 MB |

## The changes to a restart

1. **Handshakes overlap the opening of the log.** Frames wait until the node exists. With four replicas on one machine, alternately, the demand left after 134, 167 and 117 ms instead of 209, 205 and 252.
2. **The first claim of a large gap asks for a checkpoint,** and a peer takes its first one on a grid of half the stride. A fast machine had its target 25 to 50 ms sooner, in a variant that also sent more statuses.
3. **Differences are fetched against the stored snapshot while it loads.** Installing began 1 to 40 ms after a slow load instead of 75 to 135 ms. The base is replaced by the loaded state before that, so a read error cannot fail it.
4. **The log's replay waits for a target** if a certificate shows a gap of three times that log. Its own gain was not measured.
5. **A restore writes balances in place,** through the undo logs of the open captures. Its own gain was not separated from the noise.

The simulator, seven replicas, a restart after 30 s, two seeds, without and with 2 to 4:

| Link, round trip, load time | Without, s | With, s |
|---|---|---|
| 5 Mbit/s, 20 ms, 0.15 s | 1.18, 1.19 | 1.17, 1.18 |
| 10 Mbit/s, 20 ms, 0.15 s | 1.02, 0.97 | 0.94, 0.67 |
| 10 Mbit/s, 20 ms, 0.6 s | 1.33, 1.36 | 1.23, 1.32 |
| 10 Mbit/s, 120 ms, 0.3 s | 1.28, 1.28 | 1.05, 1.04 |

**My first version of 4 was wrong.** It also waited on the claims of f+1 peers, which count blocks and not bytes. A gap of many small blocks is replayed, so the first two rows were 0.25 s slower.

**Dropped: a status at every tick of the first 0.4 s.** Change 1 gives the same without more messages.

**Wrong guess: durable checkpoints cause the waves of latency while ten are down.** A build without checkpoints had the same waves, and the slow syncs came from a few hosts at any time.

**A test failed for a while.** On f9f4c085, `TestManyLongTransfersMoveToPeersThatReconnectSoon` saw 2 of its 16 transfers move, and needs 3. Of seeds 0 to 63, 31 moved on that commit
and 29 without the finer grid, against 21 on 97401ff3 and 33 now. So moves had not become rarer. The test is unchanged, and passes again only because later commits shifted its schedules.
