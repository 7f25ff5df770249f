# R15: a status interval of half the timeout

**Found by** an independent test of rejoins. With `base_timeout` 500 ms and `status_interval` 250 ms, an idle cluster never replaced a silent leader, and healthy replicas refused requests at times.

**Cause.** A peer was reachable for half a timeout, exactly one interval. Each lapse restarted the measurement of silence.

**Fix.** A peer is reachable for at least 2.5 intervals, as with the defaults. The limit of 0.4 T on silence made the same assumption, and was below one interval; silence now counts from
the excess of the interval over T/5. Refusing the parameters would have stopped clusters that have them.

**Cost.** None with the defaults. With these parameters a lost quorum is noticed after 625 ms.

**Test.** `TestLongestStatusIntervalKeepsTheQuorumAndDetectsASilentLeader`.

## Still open

History requests to a leader with an uplink of 2 Mbit/s raise the p99 2.37-fold (sixfold at first), against the search's bound of 1.5. `p99_slow_uplink.json` is an expected failure.
The cause is in the pacer: its floor of 256 KiB/s is above that link's rate, and it starts at 24 MiB/s.

| Attempt | Ratio |
|---|---|
| A floor of 4 KiB/s and a twentieth of the link. The floor alone was the wrong guess | 6.0 |
| With that, bursts of one write | 2.7 |
| With that floor, a start at 16 KiB/s | 1.36 |

The last was not kept: at 10% more in each round, every state transfer would need over 75 rounds to reach its present first rate, and the rejoin matters more.

A second round of attempts ran on the corrected simulator. The ratio is 1.14 at 3 Mbit/s already.

| Attempt, with bursts of at most 10 ms and a rate that up to doubles in each round until the first queue | Ratio |
|---|---|
| A floor of 32 KiB/s and a start at 256 KiB/s | 1.93 |
| A floor of 4 KiB/s and a start at 16 KiB/s | 2.33 |
| A floor of 4 KiB/s and a twentieth of the link, with the present start | 2.37 |
| The same with a start at 256 KiB/s | 1.33 |

So the bound needs all three: a low start, a low floor, and less than the quarter of a busy link that bulk traffic keeps. Each of them slows a rejoin. In the pacer's tests, a start at 256 KiB/s
gives 48 of the required 70 Mbit/s in the first 3 s, and a floor of 32 KiB/s gives 4 of the required 10 under jitter. None was kept.
A leader that declined history would pass this schedule only: requests for chunks of 64 KiB give a ratio of 2.03.

A third round found a cause that the others had missed. In the stored schedule the pacer never probes: the requester gets one small response at a time, which fits its burst of 16 KiB.
So a lower floor, a lower start and a deeper cut changed no figure by themselves.

| Attempt, each with those above it | Of 24 seeds, over 1.5 | Highest ratio | The pacer's tests |
|---|---|---|---|
| None | 13 | 2.66 | Pass |
| Any bulk write starts a round | 13 | 2.66 | One fails, with a queue of 26.7 ms against 25 |
| Below 512 KiB/s of throughput, a floor of a twentieth; bursts of one write below 256 KiB/s | 8 | 1.84 | The same |
| A queue cuts the rate to a quarter of the throughput | 1 | 1.58 | Transfers get 9 of the required 28 Mbit/s beside feigned queues, and 519 of 768 on a fast link |

The last nearly meets the bound, but lets faulty peers slow a rejoin, so none was kept.

## Independent check

The original case of the status interval passes on real processes. No existing test changed.
