# The final check of v0.6.0

The last change of the product is df83ff65. Every run below used one machine with 32 cores, and each figure is a first result. [The promises](promises-of-v060.md) have their own page.

## Scenarios

All 117 scenarios have run once at their full load, and each passed. They did not all run on one commit, and only 20 of them had the machine to themselves.

| Scenarios | Commit | Conditions |
|---|---|---|
| 9 with floods, the peak, 100 replicas or 30 million accounts | df83ff65 | A quiet machine |
| 11 with floods, capped links or liars | ad509575 | A quiet machine |
| 59 others, most with 31 replicas | ad509575 | 16 cores of their own, beside other work |
| The two splits of ten minutes | df83ff65 | 16 and 4 cores, beside other work |
| 26 with up to ten replicas | df83ff65 | 5 or 6 cores, beside other work |
| The cuts of 5, 10 and 30 minutes, and the pause of five | 05b86092 | 3 or 5 cores, beside other work |
| The six of CI | The final commit | CI |

Among the 68 of the first and third rows, the slowest rejoin took 5.3 s, with 20 of 100 replicas, and the next 2.3 s. After the split of 9, 12 and 10 for ten minutes, all had one view and a commit in 0.38 s.

**Passing means that no promise or expectation was violated. Many speed targets were missed:** 48 in 29 of those 68 scenarios. Half of them compare a phase's p99 with that without a fault. The standard load alone keeps 16 cores over 80% busy. The largest misses:

| Scenario | Result | Target |
|---|---|---|
| `liars-flood-at-peak` | Ten liars removed 60% of the peak | 40% |
| `uplink-shared` | A p99 of 9.9 s during the rejoin | 1.0 s |
| `liars-lane-abuse` | A p99 of 754 ms | 76 ms |
| `disk-slow-in-every-quorum` | A commit gap of 3.7 s | 1.5 s |

## Reproductions

| Scripts | Commit | Pass | The others |
|---|---|---|---|
| 133 of the wrong answers, losses, leaks, halts and small faults of v0.5.0 | b41fdbe2 | 123 | Three show W2001 and W3017. Two show intended behavior: the agent's defunding, and a payee that sees the end of a reservation. Five stop in their set-up |
| 133 of earlier releases | df83ff65 | 131 | W20, and one of L11 |
| 36 of rejoins and memory | df83ff65 | 34 | R15, and R3302 stops in its set-up |

- **The five set-ups** pass once they are adapted, with their assertions unchanged. [Three](promises-of-v060.md#final-check-of-b41fdbe2) do something that the fixes refuse. Two with S3 need a disk of 8 GB in place of 3.
- **R3302** fills its disk of 5 GB after about ten million payments, and the replicas exit. With 20 GB it passes, at 55% of the peak against its bound of 45%. The manual's 65% was thus not reached in that run, which shared its cores.
- **L11** has a gap that [depends on the machine's speed](bugs/l11-abandoned-backfill.md), and the backfill was still running at the deadline. It failed on 1c1b9cd0 too. A further run finished after 210 of the 220 s.

## The upgrade and the client record

On df83ff65, a cluster of v0.5.0 upgraded one replica at a time under load, its clients paid once, and the data of all five releases opened with equal exports.

The independent client record passed with seeds 404 and 505 on b41fdbe2. With seed 606 on df83ff65, two of its three records and all 11 directed scenarios passed.
**The record of the upgrade failed:** a gateway of v0.5.0 refused four cursors of CSV statements, which is what remains of [M3935](bugs/m3935-resumed-statement-columns.md). No payment was lost, repeated or reported wrongly.

## The standard load against v0.5.0

`fault-free --network proxy` alternated between the builds on a separate machine, whose host withheld about half of the CPU time. The runs therefore show only that there is no large regression.

| Build | p50, ms | p99, ms |
|---|---|---|
| 2b459886 | 204; 179; 78 | 1,409; 496; 179 |
| df83ff65 | 103; 54; 97 | 236; 126; 285 |

## Not run

The soak hour (H2030) needs the machine for an hour and over 105 GB of disk. [The measurements on 31 machines](fixes-at-full-size.md) predate the last fixes, and so does the run of over 100,000 seeds with Byzantine replicas.
