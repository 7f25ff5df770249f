# Rejoin on separate machines

**Problem.** The redesigned catch-up had run only in the simulator and on one overloaded machine, and never together with relays.
On separate machines it met the thin-link targets at once. But a restart at the peak did not end until the load did, and
replicas that had rejoined stalled again for a second.

## Method

Each of 31 replicas had a 4-core virtual machine, 20 ms round trips, 1 Gbit/s and BBR. User-space tunnels with 60,000-byte packets
carry the traffic on the same cores, and processors differ by up to a factor of 2. At five sites only the two replicas that
restarted with 30 million accounts had 8 cores, and only the four thin links were capped. Defaults, 3 million accounts, 40,000/s.

A script on each machine performed a fixed timetable, and polled its own replica every 20 ms. A cut dropped all of a replica's packets,
clients' too. A replica has rejoined when it is active, votes, is in the highest view, and has executed what any correct replica
had committed 250 ms earlier. Clocks agree within some tens of milliseconds. `bench` reported no wrong, refused or unknown
instruction in any 31-replica run; the log checker was not run. 446c0b1 ran with its own generator, which has no realistic payloads.

The builds are **old** (446c0b1), **A** (6a34bef), **B** (with changes 1 to 3 below) and **C** (with 1 to 6). Runs of old and new were
interleaved on the same machines, each on a new cluster. Every run is listed, in seconds.

## Roofline

A rejoin needs a fixed time F to connect, learn the head, get a fresh checkpoint and install it. F is about 0.4 s after a cut, and 0.6
to 0.9 s after a restart. The bytes then need B ÷ (C − L). The spare rates are those of `fetch-scheduler.md`; instructions have since
become smaller, which is why a run can beat them.

| Missing | 120 Mbit/s: link alone / measured, C | 60 Mbit/s |
|---|---|---|
| 1.35 MB: 25 s of Zipf traffic | 0.14 / 0.6 | 0.54 / 1.2 |
| 1.9 MB: 62 s | 0.20 / 0.7 | 0.76 / 1.4 |
| 5.3 MB: 25 s of uniform traffic | 0.55 / 1.2–1.4 | 2.1 / 2.8 |
| 7.6 MB: 62 s | 0.79 / 1.3–1.5 | 3.0 / 3.7 |
| 8.5 MB: every balance, empty disk | 0.89 / 2.1–2.4 | 3.4 / 4.1–4.6 |

Under heavy load the executor is the limit. A state that is A seconds old when it is installed takes a further A × r ÷ (e − r), where r is
the cluster's rate and e the rejoiner's. At the peak, on one of the slowest machines, A was 0.8 s, r 770,000/s and e 930,000/s. That gives
3.8 s to the head, and the replica came within 4 MiB in 3.2 s. The executor got about half a core there. It is one thread, and half of its time is
decoding and prefetching, which another core could do. That is not built.

## Thin links

Six replicas were capped in each run, four at five sites. The restart follows 25 s, the cut lasts 62 s. "Aged" is uniform
traffic after 6 million uniform payments. "None" means no rejoin by the end of the observation, 15 to 75 s later.

| Link, state | | Old | A | C |
|---|---|---|---|---|
| 120, Zipf | Restart | 12.8, 11.7, 12.6 | 0.86, 0.80 | 0.63 |
| | Cut | 17.0, 11.8, 15.7 | 0.73, 0.68 | 0.73 |
| | Empty disk | 15.5, 14.4, 12.0 | 1.09, 1.15 | 1.37 |
| 120, aged | Restart | 17.5 | 1.66 | 1.23, 1.44 |
| | Cut | 17.0 | 1.78 | 1.26, 1.53 |
| | Empty disk | 13.3 | 2.32 | 2.37, 2.11 |
| | Disk from genesis | 13.5, 12.4 | 1.67, 1.85 | 1.92, 2.02, 1.59, 1.86 |
| 60, Zipf | Restart | None, three times | 1.13, 1.24 | 1.15 |
| | Cut | None, three times | 1.54, 1.23 | 1.36 |
| | Empty disk | None, three times | 1.57, 1.86 | 1.49 |
| 60, aged | Restart | None | 2.97 | 2.84, 2.83 |
| | Cut | None | 4.25 | 3.73, 3.72 |
| | Empty disk | None | 4.22 | 4.12, 4.62 |
| | Disk from genesis | None, twice | 3.87, 4.01 | 4.05, 4.17, 3.82, 4.12 |
| 120, five sites | Restart | 10.3, 13.1 | 0.96, 0.95, 0.81 | |
| | Restart, distant site | 14.3, 17.7 | 1.41, 1.46, 1.16 | |
| | Cut | 17.7, 17.5 | 0.90, 0.95, 0.90 | |
| | Empty disk | 12.0, 10.9 | 1.21, 1.22, 1.36 | |

An empty disk regenerates the genesis accounts. Accounts that were opened later would have to be fetched too.

## Other rows

| | | Old | A | B | C |
|---|---|---|---|---|---|
| Ten at once, the worst | Cut of 15 s | 2.18, 2.93 | 0.58 | 0.50 | 0.58, 0.57 |
| | Restart after 12 s | 2.59, 2.47 | 1.07 | 0.91 | 0.99, 0.88 |
| | Pause of 10 s | 2.25, 1.95 | 1.90 | 0.56 | 0.67, 0.64 |
| 30 million accounts, five sites | Restart after 8 s | 2.77, 2.95, 2.87 | 1.52, 1.80, 1.88 | | |
| | The same, distant site | 3.78, 4.17, 4.50 | 1.85, 2.30, 2.30 | | |
| 400,000/s | Restart after 6 s | 5.57, 6.44 | 2.14 | 2.37 | 1.26, 2.55 |
| | Cut of 6 s | 4.89, 3.31 | 0.65 | 0.86 | 0.90, 0.82 |
| Peak | Restart | 4.83, 5.46 | **27, when the load ended** | 5.27 | 4.42, 2.38 |
| | Cut | 2.34, 3.46 | 1.06 | 1.22 | 1.04, 0.86 |
| Ten liars, alone with the rejoiner for 15 s: trickle, old certificates, false statuses and probes; then stall and storm | Cut | 3.62, 2.53 | 2.32 | 1.71 | 1.75, 2.01 |
| | Restart | 5.18, 3.04 | 2.13 | 2.05 | 1.79, 1.94 |
| Ten trickle and flood requests | Cut / restart / lost disk among the ten | | 1.34 / 1.45 / 1.80 | | |
| Ten corrupt responses, and forge certificates from the heal | The same | | | 0.95 / 0.80 / 1.14 | |

At the peak the old build lowered admission during a rejoin, from 740,000 to 418,000/s. C kept 772,000/s. The second runs of old and C
had one client machine instead of two; C then peaked at 550,000/s and old at 650,000/s.

One timetable was wrong. Its ten liars forged certificates from the start, and so were ignored, while two correct replicas were away.
That leaves no quorum. Its rejoins under A took 3.6, 1.2 and 3.5 s, the last while the backlog drained at 190,000/s.

## 301 replicas

Only 30 machines were available, so each held ten replicas, where the target's case has three. At 10,000/s, 131 replicas were cut off in four
groups and healed together. Both builds saturated the machines, so this does not measure the target. **C was worse than old.**

| One run each | Old | C |
|---|---|---|
| First start until caught up, three sampled replicas | 6 to 10 | 28 to 56, so the cuts began before it had settled |
| Median rejoin | 9.6 | 16.6 |
| Not seen to rejoin within 20 s | 19 | 62 |

After the heal, a rejoiner needed 14 s to connect to a quorum, and fetched almost nothing. Its profile had only 0.67 s of samples, 54% of
them in TLS handshakes. So the lead is the cost of reconnecting, not state sync. The slow first start was not profiled.
`mass-rejoin.md` has the causes, and the runs at three to a machine.

## One machine

The load average was 20 to 220 from other work, and the old build was not run, so these are upper bounds.

| Scenario | Result |
|---|---|
| `restart-30-million` | 3.2, 4.9, 1.2. In the last, 0.24 s to listen, 0.63 s to load and 0.26 s to transfer |
| `link-10-mbit` | 1.80, 1.65, 1.43 |
| `members-cut-five-epochs`, 10 replicas | 0.32 after the cut |
| `dns-first-server-silent` (B) | 0.40 after a restart, 0.31 after a cut |
| `disk-slow-and-hung` (B) | 0.34 |
| `rejoin-20-of-100` | 9.5. It was stopped after two minutes, before its final checks had ended |

`restart-30-million` with all seven replicas on 8 cores once took 7 s, against an earlier 3.5 s for old. That is no regression. Alternately on two idle
8-core machines, the new build took 5.7 (3.9 to 6.9) s in eight restarts and old 7.4 (5.9 to 10.3) s in nine. A time limit ended those runs before
their final checks, and one before its last rejoin. Most of the time is loading the state, on cores that six other replicas use.

Ten of 31 at once after a cut of two minutes took 0.71 s, against 1.03 s for old. That is one run each, on tmpfs at a load average of 80 to 135, stopped after the rejoin.

## Bytes

Response bytes up to the rejoin, over the verified bytes of the installed state. The divisor leaves out the manifest and the few blocks
between the target and the first live one, so these overstate the waste. The last three rows are from the first run of C.

| | Old | A | C |
|---|---|---|---|
| Thin links, aged: 5.3 to 8.5 MB | 100–147 MB | | 1.00–1.07 |
| Thin links, Zipf: 1.3 to 2.0 MB | 99–146 MB | up to 1.3 | 1.01–1.20 |
| Five sites: 1.1 to 2.0 MB | 86–153 MB | 1.1–5.2 | not run |
| Ten liars: 0.9 to 1.1 MB | 32–116 MB | 1.2–2.4 | 1.12–1.15 |
| Ten at once: 0.8 to 0.9 MB | 104–119 MB for the slowest | | median 1.2, at most 1.4 |
| 400,000/s and the peak: 2.1 to 3.6 MB | 118–267 MB | | 1.1–1.6 |

## What the runs found

| | Symptom | Cause and change | Gain by itself |
|---|---|---|---|
| 1 | 15 of 30 rejoiners fell behind again, some for 1.1 s and into a second transfer | Relays skip a peer that has just reconnected, and a hole in a relayed lane counted as a queued batch. It is now fetched once it has been overtaken, unless others still arrive late | With 2: none of 30. Alone, in the simulator: the longest stall from 360 ms to under 300 |
| 2 | The schedule search found a stall of 1.1 s on an idle link | The origins seemed to be catching up. The wait now ends after 300 ms on a link that was not saturated | That schedule from 1.22 to 0.43 s |
| 3 | No rejoin at the peak | "Behind" meant over 64 blocks, which is 1.5 s there. Within that the replica voted, checked signatures, took requests and backfilled, and executed no faster than the cluster. It now stays behind until 4 MiB remain | From no end to 5.3 s, with 1 and 2 |
| 4 | Up to 5 times the needed bytes | The durable checkpoint's certificate arrives first, and the blocks after it were fetched until a target existed | In the simulator from 2.7 MB to under 0.04 |
| 5 | The executor fell behind again during backfill; the target aged while the state loaded | Backfill pauses above 4 MiB of backlog; the target may move | Not shown: with 4, 400,000/s went from 2.4 s to 1.3 and 2.6, and the peak from 5.3 to 4.4 and 2.4 |
| 6 | Three targets in a row were unavailable under liars | Wait for 2f signers after the first (050631c). **Removed again** | None on machines. In the simulator one schedule gained 2 s and another lost 2 s |

**My first rule for 1 was wrong.** It fetched any batch that had been overtaken for 100 ms. On a nearly full link one relay's queue is
that much longer than another's, so the duplicates came back: two of the five thin-link replays never ended. The final rule costs
up to 0.1 of the missed bytes there, 1.02 to 1.13 in all.

## Still open

- A restart at the peak misses its 2 s. A replica that cannot execute faster than the cluster commits never rejoins while that lasts.
  One or two replicas with no fault also lagged by 0.8 to 2 s at the peak, and the rejoiner fell behind again too.
- While it backfills over a thin link, a replica is sometimes over 250 ms behind: in up to 4% of the samples of the next 12 s.
- Transfers of under 4 MB receive up to 1.6 times their size. Answers to hedged requests and blocks after the target are the excess.
- Faulty signers can still make a rejoiner change its target several times if correct voters skip different checkpoints.
- Change 5 also cancels a backfill request in flight. A replica that hovered around 4 MiB at the peak discarded half of its backfill responses.
- In one run of C under liars, the rejoiner fell behind again for 1.5 s, 6 s after its rejoin. The cause was not traced.
