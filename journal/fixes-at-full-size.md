# The fixes of rejoin and flow control at full size

**Question.** Since 05b86092, followers suspect omissions, flow control counts deadlines, pushes pause on a full link, and the transport repairs loss. All were tested in simulation or with up to seven replicas.
Do 31 replicas keep their peak, their latency and their rejoin times with them, without a needless view change? One machine cannot answer that, because its cores saturate first.
Ten replicas that are cut off have never been measured on separate machines either.

**Second question.** In the first set, the instant load had a worse p99 with the fixes in three of three pairs, and each of those runs also had more steal time. Is it the build or the hosts?

## On 31 machines

Each replica had a virtual machine with four cores, round trips of 20 ms and 2 Gbit/s, and the three busiest firms' generators four more cores. The builds alternated, and `scripts/summarize-members` gave every figure.
The first set ran 0c95c432, and the second a34a7ea7 on other hosts. The worst machine of a run had up to 66% steal time. Each figure is one run.

| Measure | With the fixes | 05b86092 |
|---|---|---|
| Last rejoin of ten that were cut off for about 16 s, among them the leader, s | 0.71; 0.71 | 0.98 |
| Last rejoin of ten that were killed for 10 s while their callers retry, s | 1.52; 1.79; 1.38 | 1.40; 2.00; 2.32 |
| Single payments before the cut: p50 / p99, ms | 104 / 201; 100 / 192 | 103 / 205 |
| Peak, thousand a second | 530; 568; 518 | 533; 553; 536 |
| Rejoin after a restart at the peak, s, with that machine's steal time | 2.2 (10%); **6.7** (38%); 1.5 (2%) | 1.6 (15%); 2.4 (19%); 2.1 (15%) |
| Instant payments, first set: p50 / p99, ms | 349 / **2,710**; 376 / **1,596**; 415 / **1,219** | 316 / 528; 339 / 1,070; 305 / 557 |
| Instant payments, second set | 269 / 542; 255 / 453; 261 / 571; 242 / 482 | 247 / 520; 230 / 416; 232 / 549; 243 / 438 |

After the warm-up, no view changed without a fault in either build.

**Wrong guess: that the new flow control limited the instant load.** Only one replica of each run reported a limit, in five of the six runs and in both builds. In the first two runs with the fixes, the busiest firm's machine had 38 and 23% steal time
against 14%, and in the third the median machine had 21% against 9%. That firm's generator was also held to 6,500 connections, and it refused 29,201, 364 and 1,244 payments. The second set had about equal steal time and no refusal.

**The p50 of instant payments is about 8% higher with the fixes,** 258 against 238 ms as the median of the second set. Which change costs that was not traced.

## On one machine

Other work shared the machine, so these runs had cores of their own but are not the runs on a quiet machine.

- **30 scenarios with up to ten replicas passed** on 05b86092 at their full load, each at its first run, on three or five cores. They include the cuts of 30 s to 30 minutes, the pause of five minutes and three of the splits of seven. The slowest rejoin that they report after a cut took 0.94 s.
- **15 of 20 scenarios with 31 replicas passed** on five cores, at 5% of the load and with 100,000 accounts. None broke a promise. `disk-empty` and `liars-corrupt-servers` failed because so little history needs no state transfer.
  `byzantine-no-op-flood`, `clients-flood` and `liars-batch-flood`, whose floods were not scaled down, had needless view changes, as in R1304.
- **121 of the 133 reproductions** of the wrong answers, leaks, losses, halts and small faults of v0.5.0 passed on 5a0e4797. Six show W2001, W3017, H3209 and M3404, and one shows behavior that is intended. Three have a set-up that the fixes refuse.
  Two filled their disk of 3 GB, which all their replicas share, because pruning now waits a minute even on a nearly full disk (L1007). They pass with 8 GB.
- **The test command passed on two cores without root** in 27 minutes, on 4ba3721c.
