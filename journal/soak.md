# An hour that stands for weeks

## Problem

Every earlier figure came from a cluster that was minutes old. An hour at 80,000 payments/s is 288 million payments,
too many for the checker of the fault scenarios, which needs an unpruned log.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| How time passes | The test binary wraps each replica's wall clock | A setting, with which an operator could shorten the duplicate window |
| How the checker knows an ID | An ID is the AES encryption of its member and number: random to the outbox, and one bit to the checker | A set of IDs, about 10 GB |
| How an old payment is retried | Its batch is generated again from its number | Keeping samples |
| How a leak shows while processes restart every few minutes | The busiest member is never disturbed | Failing all four |

## Runs

All on one 8-core virtual machine, with the replicas, seven gateways, the load and the checker.

| Run | Result |
|---|---|
| 5 minutes | p99 up to 10 s, with 85 to 100% of the CPU in use. A separate gateway lacked the replica's garbage collector tuning, and now has it |
| First hour, stopped after 28 minutes | 118 million payments and 6.6 million retries without a violation. **A rebuild never ended** |

That rebuild of about 20 million payments took longer than an accelerated day. Its oldest day left the window, those
archive files went offline, and it waited for them for ever, because it kept the cutoff of its start. It now starts
again when a block is missing and the cutoff has moved, and reuses what it has downloaded.

In the same run p99 rose from 2 s in the first tenth to 36 s in the fourth, during that rebuild, and fell to 0.5 s
while it waited. Eight cores are too few for this load: they were about 90% busy without any recovery, so latency there is
mostly the wait for a core. A profile showed no single cause. The busiest gateway spends a fifth of its time on JSON
and a fifth on lookups. Those started 25 goroutines for 100 cached keys and now start none; that gain is not measured by itself.

## An hour on 8 cores

It has the rebuild fix, but not the gateway's later overload fix.

3600 s at 80000 payments/s, through 24 business days.
288000600 payments executed, 288000600 matched with answers. Retries: 7293260 repeated, 2418100 duplicate_id, 4683940 expired_date. 0 violations.

| Measure | Each tenth, with the baseline in bold | Verdict |
|---|---|---|
| throughput, payments/s | **80114** 80086 80037 80466 79726 79818 80087 79827 79986 78213 | WORSE |
| p99, ms | **3095** 3613 10248 5919 6337 8872 1118 8765 19333 21037 | WORSE |
| interval-p99, ms | **689** 1014 1938 1521 2675 1087 673 1072 10199 5005 | WORSE |
| replica-memory, MB | **313** 322 314 329 347 343 339 352 348 349 | flat |
| gateway-memory, MB | **138** 159 173 177 179 175 151 175 179 177 | flat |
| replica-disk, MB | **617** 585 605 611 613 617 611 615 615 618 | flat |
| gateway-disk, MB | 936 2761 4522 5667 **5772** 5739 5769 5727 5773 5784 | flat |
| archive-disk, MB | 790 2416 3963 5577 **6036** 6036 6107 6119 6116 6144 | flat |
| replica-open-files, files | **34** 34 33 34 33 34 34 33 33 34 | flat |
| gateway-open-files, files | **276** 290 290 290 291 290 290 290 290 292 | flat |
| replica-restart, s | **2.33** 2.1 1.44 2.37 1.99 2.21 1.65 2.18 1.88 3.19 | flat |
| empty-disk-rejoin, s | **2.51** 2.66 1.5 1.82 1.57 2.43 1.35 1.59 1.79 2.17 | flat |
| empty-disk-backfill, s | **5.22** 6.15 6.62 14.6 6.43 5.28 6.05 5.34 16.6 7.98 | flat |
| gateway-takeover, s | **0.184** 0.441 0.323 0.514 0.526 0.345 0.518 0.425 0.397 0.48 | WORSE |
| gateway-restart, s | **0.311** 1.08 0.464 0.634 0.444 0.348 0.713 0.661 0.986 0.752 | flat |
| outbox-rebuild, s | **25** 71.3 - 263 184 111 - 243 138 115 | not compared |

FAIL: throughput is worse in the last tenth than in tenth 1
p99 is worse in the last tenth than in tenth 1
interval-p99 is worse in the last tenth than in tenth 1
gateway-takeover is worse in the last tenth than in tenth 1

## Half the rate, as a control

On d3096fb. Latency is flat here, which suggests that the hour's rise is a lack of cores and not age.

2700 s at 40000 payments/s, through 24 business days.
108000600 payments executed, 108000600 matched with answers. Retries: 2730500 repeated, 911000 duplicate_id, 1757800 expired_date. 0 violations.

| Measure | Each tenth, with the baseline in bold | Verdict |
|---|---|---|
| throughput, payments/s | **40003** 39999 40001 40001 40009 40002 40008 39991 40005 40002 | flat |
| p99, ms | **80.6** 148 71.1 67.6 75.1 58.1 44.5 112 95 94.3 | flat |
| interval-p99, ms | **54.4** 109 51.8 42.8 52.3 45.3 29.6 85.6 84.4 69.4 | flat |
| replica-memory, MB | **295** 330 328 340 340 336 337 341 342 335 | flat |
| gateway-memory, MB | **66.6** 78.5 69.9 68.4 69.3 69.3 67.6 75.6 74.5 72.9 | flat |
| replica-disk, MB | **602** 611 612 613 612 612 586 612 611 611 | flat |
| gateway-disk, MB | 356 1049 1713 2150 **2206** 2219 2186 2201 2213 2196 | flat |
| archive-disk, MB | 274 908 1556 2160 **2328** 2327 2345 2360 2368 2374 | flat |
| replica-open-files, files | **33** 34 33 33 33 33 33 33 34 33 | flat |
| gateway-open-files, files | **40** 78 65 59 64 57 58 79 74 74 | WORSE |
| replica-restart, s | **0.685** 1.29 0.826 0.846 0.903 0.568 0.73 1 1.05 0.963 | flat |
| empty-disk-rejoin, s | **0.768** 1.36 0.774 0.698 1.26 0.603 0.691 0.97 1.02 0.908 | flat |
| empty-disk-backfill, s | **6.51** 6.7 5.78 6.34 6.19 5.19 5.17 5.33 5.46 5.87 | flat |
| gateway-takeover, s | **0.141** 0.212 0.199 0.177 0.155 0.109 0.0938 0.269 0.151 0.243 | flat |
| gateway-restart, s | **0.298** 0.626 0.189 0.202 0.191 0.161 0.15 0.3 0.292 0.268 | flat |
| outbox-rebuild, s | **5.27** 17.8 - 28.3 27.4 17.1 - 54.8 35.3 22.5 | not compared |

FAIL: gateway-open-files is worse in the last tenth than in tenth 1

## An hour on 32 cores

On adc5fb7, with the [fixes for open files](id-index.md#open-files-and-cpu-time) and the same verdict rules. Other jobs kept the machine's load
average above 200 for much of the hour. An attempt at a lower priority than theirs was starved, with a p99 of 50 s, and was stopped after 12 minutes.
This one had the highest priority. Logs and outboxes were on tmpfs, so it says nothing about their disk. [plots/soak](plots/soak) has its plots.

3600 s at 80000 payments/s, through 24 business days.
288000600 payments executed, 288000600 matched with answers. Retries: 7299000 repeated, 2423400 duplicate_id, 4676700 expired_date. 0 violations.

| Measure | Each tenth, with the baseline in bold | Verdict |
|---|---|---|
| throughput, payments/s | **80001** 80000 80001 80004 80021 80000 80007 79997 80001 80008 | flat |
| p99, ms | **41.2** 130 33.6 38.1 102 48.7 29.8 33.3 28.3 29.3 | flat |
| interval-p99, ms | **33.4** 35.2 30.1 28 32 26.1 24.1 30.5 26.3 24.6 | flat |
| replica-memory, MB | **331** 336 334 347 348 344 346 351 346 323 | flat |
| gateway-memory, MB | **120** 128 132 130 125 127 131 133 127 129 | flat |
| replica-disk, MB | **618** 613 615 619 613 615 599 612 611 612 | flat |
| gateway-disk, MB | 951 2757 4498 5630 **5657** 5658 5743 5630 5715 5648 | flat |
| archive-disk, MB | 802 2443 4058 5684 **6150** 6149 6200 6239 6206 6222 | flat |
| replica-open-files, files | **35** 35 35 36 35 35 35 35 35 36 | flat |
| gateway-open-files, files | **34** 33 34 33 35 32 31 35 33 32 | flat |
| replica-restart, s | **1.62** 2.19 1.84 2.69 2.04 2.06 1.72 1.98 1.15 1.72 | flat |
| empty-disk-rejoin, s | **0.676** 0.77 0.684 0.571 0.596 0.587 0.913 0.545 0.59 0.57 | flat |
| empty-disk-backfill, s | **5.45** 4.83 6.33 4.8 5.01 4.87 5.47 4.18 3.61 4.83 | flat |
| gateway-takeover, s | **0.166** 0.146 0.197 0.16 0.187 0.153 0.173 0.199 0.11 0.163 | flat |
| gateway-restart, s | **0.134** 0.225 0.219 0.155 0.312 0.179 0.177 0.205 0.233 0.23 | flat |
| outbox-rebuild, s | **7.97** 17.5 - 217 152 24.7 - 211 131 49.1 | not compared |

PASS

Short rebuilds downloaded 450,000 to 700,000 payments a second, and the four longest about 115,000. Those outlasted the next failure of their
own replica, after which the code stayed with the others, which limit its rate. A download now tries its own replica again every 10 s. That gain is not measured.

## Two runs on 9 cores with protocol version 4

- The default hour on 3a333e8 saturated the cores at about 55,000 payments a second, and its gateways were filling their disk. It was stopped after 18 minutes, without a verdict.
- `--duration 25m --rounds 16 --rate 40000` on 6ea7f33 matched 60 million payments with their answers, without a violation. **It failed,** because the last tenth's p99 was 3.5 s;
  every other measure was flat. A scenario of 31 replicas was started on the same cores by mistake, 24 s before the end, and the p99 of each interval rose from that second.

## The default hour on 650c5e0

It ran on 15 cores, while CI, a seed search and scenarios used the other 17. 288,001,300 payments matched their answers, without a violation. **It failed** on three measures.
The cause was not isolated: the p99 rose while the outboxes grew, and peaked in the tenths in which the scenarios of 100 and 31 replicas began. It was not repeated on an idle machine.
An earlier build had passed `--duration 25m --rounds 16 --rate 40000` on disk, with a p99 of 110 ms in the first tenth and 95 ms in the last.

| Measure | Each tenth, with the baseline in bold | Verdict |
|---|---|---|
| throughput, payments/s | **79988** 80004 80009 80023 80012 80028 80058 80021 79984 79983 | flat |
| p99, ms | **40.9** 91.5 89.7 177 210 198 557 1057 282 226 | WORSE |
| interval-p99, ms | **36.3** 74.8 74.3 96.6 106 133 213 173 200 132 | WORSE |
| replica-memory, MB | **343** 356 357 362 363 360 368 370 359 363 | flat |
| gateway-memory, MB | **167** 207 208 212 212 226 239 236 225 229 | flat |
| replica-disk, MB | **603** 586 587 587 586 587 587 587 587 587 | flat |
| gateway-disk, MB | 3209 9661 16052 20402 **20404** 20762 20704 20502 20961 20578 | flat |
| archive-disk, MB | 823 2446 4061 5733 **6125** 6171 6211 6260 6296 6312 | flat |
| replica-open-files, files | **34** 34 35 34 35 34 35 35 34 34 | flat |
| gateway-open-files, files | **39** 57 51 61 67 76 110 78 74 72 | WORSE |
| replica-restart, s | **0.622** 0.473 0.896 1.11 0.975 1.34 1.61 1.12 1.38 1.12 | flat |
| empty-disk-rejoin, s | **0.45** 0.561 0.632 0.595 0.636 0.704 0.708 0.716 0.578 0.741 | flat |
| empty-disk-backfill, s | **5.55** 4.18 4.24 4.47 6.28 4.39 4.29 4.53 4.41 4.89 | flat |
| gateway-takeover, s | **0.15** 0.132 0.115 0.168 0.136 0.133 0.212 0.22 0.16 0.144 | flat |
| gateway-restart, s | **0.152** 0.184 0.273 0.17 0.256 0.297 0.404 0.161 0.236 0.262 | flat |
| outbox-rebuild, s | **0.41** 0.371 - 0.642 0.598 0.607 - 0.636 0.528 0.532 | not compared |
| all-gateways-lost, s | **-** 0.82 0.688 0.731 - 0.854 1.51 0.566 - 1.03 | not compared |
| checkpoint-disk, MB | 8086 16938 25163 33265 **35683** 35123 35968 34830 35951 35019 | flat |

## The disk sizes of a short run

`--duration 6m --rounds 10 --rate 20000` on four shared cores matched 7.2 million payments without a violation. It failed on latencies and rejoin times, with
tests running on the same cores, and again on three disk sizes. None of the three is a leak. The run ends before a fixed allowance has filled:

| Measure, MB | Each tenth | Allowance |
|---|---|---|
| Replica | 202 318 410 511 578 579 579 580 580 580 | The log's 0.5 GiB fills in the fifth tenth, and the baseline is the first |
| Archive | 0 37 74 111 148 224 262 300 338 377 | The test deletes nothing of the newest 1 GiB |
| Gateway | 65 206 375 507 579 643 706 775 839 889 | The growth falls from 165 to 65 MB a tenth when the window is full. That is what the statement index takes for 720,000 payments. Each of its two partitions keeps 64 MiB before the window and deletes whole segments of up to 256 MiB |

The gateway's figure is arithmetic: the run deletes its directories, so they were not measured apart. All three were flat in the default hour. The verdicts are unchanged.
