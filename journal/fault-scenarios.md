# Fault scenarios on real processes

## Results on 078896ee

82 scenarios ran once on tmpfs: those with 31 replicas on 16 cores, and the smaller ones on 5 or 6. 74 passed. **Eight failed, each only by view changes too many.** No run lost, reordered or repeated a request, or missed the 10 s of a rejoin.

- `cut-1m` and `old-view-and-checkpoint` ran in the first two minutes, in which the host withheld about 30% of the CPU time that the machine asked for. Their p50 was over 0.5 s, and the leaders of `cut-1m` handed over. Neither was repeated. `cut-30s` passed later with no view change.
- The other six have 31 replicas, and are listed under [R1304](bugs/r1304-saturated-cores.md).

Not run: those of CI, which has its own runs; `accounts-30-million`, `clients-invalid`, `clients-never-read`, `cut-5m`, `cut-10m`, `cut-30m`, `disk-bit-flips`, `disk-old`, `liars-certificates`, `liars-corrupt-servers`, `liars-flood-at-peak`,
`liars-lane-abuse`, `members-replace-all`, `members-rotate-keys`, `pause-5m`, `rejoin-20-of-100`, `rejoin-at-400000`, `rejoin-in-burst`, `restart-30-million`, `restart-at-peak`, `single-instruction-requests`, `split-2-3-2-10m`,
`split-9-12-10-10m`, `upgrade-from-release` and `uplinks-slow-backfill`.

10,000 simulator seeds from 7,000,000, all with Byzantine replicas, passed: 4,000 on this commit, and 6,000 after the fix of [R961](bugs/r961-lost-probe.md#minutes-of-loss).

## Two failures on e5ecd60

On 14 cores beside the soak test, `sync-storm` failed with three view changes, and `rejoin-20-of-100` with a rejoin of 12.6 s. The latter saved only 11,000 payments a second before any fault.
Both passed one repetition on 29 otherwise idle cores (5b36c54), the latter with a rejoin of 2.6 s.

## Results on 6ea7f33

22 scenarios ran once on 10 cores: `byzantine-*`, `clients-*`, `disk-*`, `link*`, `members-31-34-28` and `members-cut-five-epochs`. None found a lost, reordered or duplicated request.
`clients-flood`, `link-leader-20-mbit` and `links-all-120-mbit` failed with one view change too many, each after a missed deadline.
31 replicas saturate 10 cores: their p50 was about 60 ms before any fault, against 12 ms on 23. Those three passed one repetition on 23 cores.

In the same comparison, 7ebecb2 had a p99 of 163 ms in the capped phase of `links-all-120-mbit`, and this build 251 ms, in one run each. 7ebecb2 failed `clients-flood`, because it refused nothing.

## Results on 988314d

100 of the 100 scenario files ran on commit 988314d, unchanged, at their own load and on tmpfs. 94 passed the first time.
No run found a lost, reordered, duplicated or forked request, or a wrong outcome. Up to seven scenarios, and at times the test suite, shared
32 cores, so the times are upper estimates: the first phase's p99 is 15 ms when a scenario runs alone.

Every failure was an unexpected view change. Five of those files were repeated once with less beside them, and both runs are listed.

- cut-5m, cut-10m and pause-5m: a write of the leader took 0.6 to 0.9 s, and it handed over as degraded. The first two stalled in the same second.
- sync-storm: the cluster saved only 22,000/s, with a p99 of 10.7 s, before any fault.
- liars-batch-flood: requests became overdue while a second cluster of 31 ran.
- **liars-lane-abuse is not fixed.** It failed beside only two clusters of 7 and some simulator runs. Three runs alone then passed, with a p99
  of 2.6 to 3.8 times that without a fault. By the budget's arithmetic, each liar may send about 670 empty batches at once, and every replica
  pays for each. Refusing them earlier gained nothing (66c86fa).

A pass on e5c8e2b, two small fixes earlier, was stopped after about half of the files. It had two failures:

- cut-5m: one replica grew steadily to 600 MB in its first 17 s, then collected garbage. The GC percentage was set by a cleanup that
  registered itself again, and that missed a collection which was already running. In a program that allocates 200 MB in 20 steps, the percentage
  was stale in 179 of 200 runs; with polling, in none. Two earlier attempts to reproduce it used one thread, and did not. The replica's own percentage was not recorded.
- liars-lane-abuse: one view change at the onset, beside five other scenarios. Alone it had passed twice on 1118657, with an onset p99 of 0.8 s in the second run.

| Scenario | Verdict | Load average | First p99, ms | View changes | Worst rejoin, s | Longest gap, ms | Missed targets (value/target) |
|---|---|---|---|---|---|---|---|
| accounts-30-million | pass | 181 | 221 | 0 | 4.49 | 158 | Peak resident memory 2519/500 MB |
| ci-conditions | pass | 90 | 45.1 | 0 | 0.68 | 44 |  |
| ci-members | pass | 84 | 10.7 | 3 | 0.144 | 15 |  |
| ci-namespace | pass | 110 | 500 | 2 | 0.522 | 566 |  |
| ci-proxy | pass | 119 | 2146 | 2 | 0.236 | 300 |  |
| clients-flood | pass | 106 | 95.7 | 0 | 0 | 143 |  |
| clients-invalid | pass | 133 | 75.8 | 0 | 0 | 57 | p99 ratio 2/1.5 |
| clients-never-read | pass | 157 | 71.2 | 0 | 0 | 114 | p99 ratio 5.18/1.5 |
| crash-in-transfer | pass | 147 | 56.1 | 0 | 0.917 | 49 |  |
| cut-10-of-31 | pass | 126 | 100 | 4 | 0.791 | 753 | Rejoin after a cut 0.552/0.5 s; p99 ratio 3.1/1.5 |
| cut-10m | **fail:** 1 view changes, expected at most 0 | 190 | 98.3 | 1 | 0.36 | 241 |  |
| cut-10m, repeated | pass | 13 | 14.6 | 0 | 0.327 | 259 |  |
| cut-1m | pass | 160 | 20.9 | 0 | 0.312 | 212 | p99 ratio 1.71/1.5 |
| cut-30m | pass | 125 | 39.9 | 0 | 0.907 | 1336 | Rejoin after a cut 0.907/0.5 s |
| cut-30s | pass | 148 | 22.5 | 0 | 0.428 | 105 |  |
| cut-5m | **fail:** 1 view changes, expected at most 0 | 157 | 17 | 1 | 1.62 | 138 | Rejoin after a cut 1.62/0.5 s; p99 ratio 4.48/1.5 |
| cut-5m, repeated | pass | 209 | 11.9 | 0 | 0.376 | 57 |  |
| disk-bit-flips | pass | 164 | 141 | 0 | 6.82 | 123 | Rejoin from a replaced or damaged disk 6.82/3 s |
| disk-empty | pass | 179 | 85.5 | 0 | 3.69 | 192 | Rejoin from a replaced or damaged disk 3.69/3 s; p99 ratio 9.96/1.5 |
| disk-old | pass | 166 | 69.6 | 1 | 2.57 | 307 |  |
| disk-slow-and-hung | pass | 157 | 115 | 1 | 0.644 | 50 |  |
| disk-slow-in-every-quorum | pass | 152 | 84.5 | 0 | 0.835 | 1359 | Rejoin after a cut 0.835/0.5 s |
| disk-slow-leader | pass | 148 | 68.1 | 1 | 0 | 45 |  |
| disk-torn-log | pass | 166 | 86.5 | 0 | 2.2 | 41 |  |
| dns-first-server-silent | pass | 208 | 79.9 | 0 | 0.61 | 47 | Rejoin after a cut 0.61/0.5 s |
| fault-free | pass | 148 | 72.7 | 0 | 0 | 31 |  |
| flapping-link | pass | 195 | 43.3 | 0 | 0.129 | 426 |  |
| kill-all-restart-quorum | pass | 162 | 2736 | 1 | 1.33 | 1339 | Rejoin after a restart 1.33/1 s |
| kill-two-restart-one | pass | 194 | 34.3 | 1 | 1.07 | 1051 | Rejoin after a restart 1.07/1 s |
| leader-failures | pass | 171 | 77.8 | 4 | 1.96 | 316 | Rejoin after a restart 1.96/1 s; Rejoin after a pause 0.735/0.5 s; Rejoin after a cut 0.559/0.5 s |
| leader-one-way | pass | 157 | 69.1 | 2 | 0.53 | 515 | Rejoin after a cut 0.53/0.5 s |
| leaders-killed-in-catch-up | pass | 191 | 83.5 | 2 | 1.44 | 139 | Rejoin after a restart 1.44/1 s |
| liars-batch-flood | **fail:** 1 view changes, expected at most 0 | 191 | 81.4 | 1 | 1.15 | 641 | p99 ratio 3.97/1.5 |
| liars-batch-flood, repeated | pass | 66 | 38.7 | 0 | 0.75 | 267 | p99 ratio 6.46/1.5 |
| liars-certificates | pass | 204 | 59.1 | 0 | 0.616 | 221 | p99 ratio 2.91/1.5 |
| liars-conflicting-batches | pass | 199 | 58.1 | 0 | 0.81 | 209 | p99 ratio 5.71/1.5 |
| liars-corrupt-servers | pass | 195 | 79.9 | 0 | 0.793 | 32 |  |
| liars-equivocation | pass | 192 | 67.1 | 8 | 1.12 | 320 | Rejoin after a restart 1.12/1 s |
| liars-excluded-replicas | pass | 190 | 78.8 | 2 | 1.39 | 388 | Rejoin after a restart 1.39/1 s |
| liars-false-replies | pass | 198 | 67.6 | 0 | 0.665 | 162 |  |
| liars-false-votes | pass | 179 | 64 | 0 | 0.57 | 52 |  |
| liars-fetch-flood | pass | 164 | 27.5 | 0 | 1.72 | 449 | Convergence 1.72/1.5 s; p99 ratio 9.45/1.5 |
| liars-forged-requests | pass | 169 | 62 | 0 | 0.343 | 113 | p99 ratio 1.98/1.5 |
| liars-half-sent-batches | pass | 155 | 61.4 | 0 | 0.308 | 125 | p99 ratio 2.62/1.5 |
| liars-invalid-proposals | pass | 143 | 78.8 | 10 | 0.696 | 866 |  |
| liars-lane-abuse | **fail:** 1 view changes, expected at most 0 | 64 | 34.6 | 1 | 0.882 | 288 | p99 ratio 15.3/1.5 |
| liars-lead-during-rejoin | pass | 124 | 68.1 | 2 | 1.03 | 318 |  |
| liars-mute-leaders | pass | 144 | 406 | 12 | 2.81 | 2793 | Convergence 2.81/1.5 s; Rejoin after a restart 2.77/1 s |
| liars-old-certificates | pass | 153 | 93.7 | 1 | 0.859 | 79 |  |
| liars-one-censor | pass | 139 | 352 | 3 | 0.694 | 325 |  |
| liars-one-slow-leader | pass | 151 | 130 | 3 | 1.04 | 392 | Rejoin after a restart 1.04/1 s; p99 1/1 s |
| liars-split-new-view | pass | 162 | 379 | 7 | 1.39 | 482 | Rejoin after a restart 1.39/1 s |
| liars-stalled-servers | pass | 179 | 112 | 0 | 1.15 | 107 |  |
| liars-ten-censors | pass | 180 | 142 | 12 | 1.36 | 399 | Rejoin after a restart 1.36/1 s |
| liars-ten-slow-leaders | pass | 170 | 369 | 12 | 0.858 | 430 |  |
| liars-trickle-then-stall | pass | 168 | 146 | 0 | 1.43 | 141 |  |
| liars-trickling-servers | pass | 160 | 118 | 0 | 1.02 | 79 |  |
| liars-withheld-batches | pass | 209 | 130 | 0 | 1.48 | 141 |  |
| liars-withheld-votes | pass | 198 | 137 | 0 | 0.326 | 201 | p99 ratio 1.97/1.5 |
| link-10-mbit | pass | 171 | 18.4 | 0 | 1.15 | 58 |  |
| link-120-mbit | pass | 180 | 67.6 | 1 | 2.14 | 195 | p99 ratio 2.94/1.3 |
| link-60-mbit | pass | 160 | 171 | 0 | 2.25 | 128 |  |
| link-loss | pass | 165 | 73.2 | 0 | 0.508 | 64 |  |
| link-lossy-leader | pass | 134 | 72.7 | 1 | 0 | 205 | p99 ratio 5.46/1.5 |
| links-all-120-mbit | pass | 73 | 43 | 0 | 0 | 63 | p99 0.126/0.1 s |
| links-all-120-mbit-backlog | pass | 70 | 47.4 | 5 | 0.186 | 372 | p99 0.167/0.1 s |
| members-31-34-28 | pass | 187 | 100 | 0 | 0.0131 | 160 |  |
| members-cut-five-epochs | pass | 170 | 175 | 0 | 3.19 | 319 | Rejoin after a restart 2.5/1 s; Rejoin from a replaced or damaged disk 3.19/3 s; Rejoin after a cut 0.948/0.5 s; Commit gap 0.319/0.25 s |
| members-observers | pass | 154 | 165 | 0 | 0 | 173 | p99 ratio 1.89/1.5 |
| members-replace-all | pass | 78 | 67.1 | 0 | 0.0642 | 84 |  |
| members-rotate-keys | pass | 189 | 418 | 0 | 0 | 221 |  |
| mixed-faults | pass | 151 | 2966 | 22 | 1.36 | 1090 | Rejoin after a restart 1.36/1 s; Rejoin after a cut 0.504/0.5 s |
| old-view-and-checkpoint | pass | 142 | 71.2 | 1 | 4.54 | 65 | Rejoin after a restart 4.54/1 s; Rejoin after a cut 0.613/0.5 s |
| old-view-idle | pass | 145 | 3.97 | 10 | 4.31 | 4 | Rejoin after a restart 4.31/1 s |
| one-behind | pass | 144 | 42.8 | 0 | 0.0454 | 44 |  |
| one-behind-after-view-change | pass | 147 | 15.6 | 1 | 0.0535 | 16 |  |
| one-behind-status-interval | pass | 154 | 17.5 | 0 | 0.593 | 19 |  |
| partial-suspicion | pass | 154 | 50.9 | 1 | 0.0384 | 323 |  |
| pause-5m | **fail:** 1 view changes, expected at most 0 | 175 | 26.4 | 1 | 0.482 | 830 | p99 ratio 2.97/1.5 |
| pause-5m, repeated | pass | 68 | 14.5 | 0 | 0.268 | 71 | p99 ratio 2.13/1.5 |
| rejoin-20-of-100 | pass | 61 | 228 | 1 | 4.03 | 468 |  |
| rejoin-at-400000 | pass | 160 | 586 | 0 | 2.9 | 240 | Rejoin after a cut 2.9/2 s; Backfill 13.3/8.83 s; p99 ratio 10/1.3 |
| rejoin-in-burst | pass | 124 | 81.9 | 0 | 2.37 | 182 | Rejoin after a pause 2.37/2 s; Backfill 9.81/7.5 s; p99 ratio 2.33/1.3 |
| rejoin-kinds | pass | 143 | 852 | 2 | 2.03 | 339 | Rejoin after a cut 1.68/0.5 s; Rejoin after a pause 2.03/0.5 s |
| restart-30-million | pass | 192 | 80.4 | 0 | 7.17 | 91 | Rejoin after a restart 7.17/1 s; Backfill 9.62/7.1 s; Peak resident memory 2491/500 MB |
| restart-and-cut-ten | pass | 156 | 578 | 0 | 2.55 | 230 | Rejoin after a restart 2.55/1 s; Rejoin after a pause 2.26/0.5 s |
| restart-at-peak | pass | 190 | 5833 | 1 | 0.81 | 137 | Backfill 6.3/5.78 s; Refused or unanswered 3189400/0 instructions |
| rolling-restart | pass | 184 | 315 | 30 | 3.83 | 471 | Rejoin after a restart 3.83/1 s; Commit gap 0.471/0.1 s |
| single-instruction-requests | pass | 189 | 189 | 1 | 0.373 | 93 |  |
| split-2-3-2 | pass | 161 | 112 | 1 | 0.127 | 78 | Refused or unanswered 3700/0 instructions |
| split-2-3-2-10m | pass | 176 | 106 | 1 | 0.142 | 92 | Refused or unanswered 5900/0 instructions |
| split-2-3-2-in-view-change | pass | 139 | 52.7 | 2 | 0.103 | 50 |  |
| split-2-3-2-three-views | pass | 151 | 54.3 | 4 | 1.12 | 1096 | Rejoin after a restart 1.12/1 s |
| split-9-12-10 | pass | 178 | 268 | 1 | 0.748 | 2621 |  |
| split-9-12-10-10m | pass | 185 | 97.3 | 2 | 1.17 | 527 | Refused or unanswered 58900/0 instructions |
| split-9-12-10-in-view-change | pass | 177 | 10748 | 2 | 0.496 | 1030 |  |
| split-9-12-10-three-views | pass | 178 | 358 | 4 | 3.28 | 577 | Rejoin after a restart 1.3/1 s; Convergence 3.28/1.5 s |
| swap-laggards | pass | 179 | 36.9 | 1 | 0.794 | 673 | Rejoin after a cut 0.794/0.5 s |
| sync-storm | **fail:** 5 view changes, expected at most 0 | 202 | 10748 | 5 | 2.61 | 540 | Convergence 2.61/1.5 s |
| sync-storm, repeated | pass | 74 | 63.5 | 0 | 0.676 | 87 | p99 ratio 2/1.5 |
| ten-followers-down | pass | 183 | 219 | 0 | 3.19 | 261 | Rejoin after a restart 3.19/1 s; Backfill 9.44/9.29 s; p99 ratio 6.09/1.5 |
| ten-leaders-cut-off | pass | 188 | 135 | 2 | 1.94 | 364 | Rejoin after a cut 1.94/0.5 s |
| ten-leaders-dead | pass | 163 | 264 | 3 | 3.94 | 255 | Rejoin after a restart 3.94/1 s; Backfill 9.08/8.78 s; p99 ratio 7.26/1.5 |
| upgrade-all | pass | 188 | 136 | 30 | 4.47 | 155 | Rejoin after a restart 4.47/1 s |
| upgrade-one-left-behind | pass | 139 | 142 | 31 | 2.27 | 99 | Rejoin after a restart 2.27/1 s |

## Results on fbb9699

89 of the 99 scenario files ran on commit fbb9699, unchanged and at their own load. No run found a lost, reordered,
duplicated or forked request, or a wrong outcome. **Three files have unexplained or unfixed failures,** all of them unexpected view changes:

- liars-lane-abuse failed one run of three; see Floods.
- members-replace-all had four, for overdue requests. They coincide with the starts of two other scenarios on the machine, and
  [the same code passes alone](governance.md#the-gap-of-041-s-was-no-epoch-change).
- links-all-120-mbit had three in a separate run shortly before that commit.

"Shared by 4" means four scenarios at once. That overloaded the machine, as the p99 of the first phase shows: it is 15 ms when
a scenario runs alone. The four failures at that time were repeated once, and both runs are listed. One run of rejoin-kinds was
interrupted to reduce the load. The last runs also shared the machine with the test suite. The targets assume 32 idle cores,
so these times are upper estimates. The memory target is for 3 million accounts.

| Scenario | Verdict | Machine | First p99, ms | View changes | Worst rejoin, s | Longest gap, ms | Missed targets (value/target) |
|---|---|---|---|---|---|---|---|
| accounts-30-million | pass | 8 cores | 40.2 | 0 | 7.66 | 130 | Backfill 21.5/20.1 s; Peak resident memory 2353/500 MB |
| ci-conditions | pass | 8 cores | 14.8 | 0 | 0.345 | 17 |  |
| ci-members | pass | 8 cores | 240 | 3 | 0.157 | 202 |  |
| ci-namespace | pass | 8 cores | 422 | 2 | 0.121 | 472 |  |
| ci-proxy | pass | 8 cores | 2114 | 2 | 0.169 | 268 |  |
| clients-invalid | pass | 32 cores, shared by 4 | 66 | 0 | 0 | 387 | p99 ratio 68/1.5 |
| clients-never-read | **fail:** clients of member 24: never-read: context deadline exceeded | 32 cores, shared by 4 | 631 | 0 | 0 | 156 |  |
| clients-never-read | pass | 32 cores, shared by 2 | 196 | 0 | 0 | 61 |  |
| crash-in-transfer | pass | 8 cores | 40.2 | 0 | 2.12 | 35 | Rejoin after a restart 2.12/1 s |
| cut-10-of-31 | pass | 32 cores, shared by 4 | 200 | 6 | 5.66 | 5592 | Rejoin after a restart 5.66/1 s; Convergence 5.65/1.5 s; Rejoin after a cut 1.49/0.5 s; p99 ratio 72.2/1.5 |
| cut-10m | pass | 8 cores | 21.5 | 0 | 0.593 | 149 | Rejoin after a cut 0.593/0.5 s; p99 ratio 1.62/1.5 |
| cut-1m | pass | 8 cores | 47.9 | 0 | 0.293 | 36 |  |
| cut-30s | pass | 8 cores | 22.7 | 0 | 0.412 | 33 | p99 ratio 1.81/1.5 |
| cut-5m | pass | 8 cores | 26.2 | 0 | 0.433 | 45 | p99 ratio 1.88/1.5 |
| disk-bit-flips | pass | 32 cores, shared by 4 | 1942 | 8 | 8.6 | 1232 | Rejoin from a replaced or damaged disk 8.6/3 s |
| disk-empty | pass | 32 cores, shared by 2 | 50.2 | 0 | 2.18 | 134 | p99 ratio 6.78/1.5 |
| disk-old | pass | 32 cores, shared by 4 | 412 | 4 | 2.01 | 417 |  |
| disk-slow-and-hung | pass | 8 cores | 24.1 | 1 | 0.429 | 23 |  |
| disk-slow-in-every-quorum | pass | 32 cores, shared by 4 | 664 | 0 | 1.73 | 911 | Rejoin after a cut 1.73/0.5 s |
| disk-slow-leader | **fail:** 2 view changes, expected at most 1 | 32 cores, shared by 4 | 733 | 2 | 0 | 514 | p99 ratio 6.48/1.5 |
| disk-slow-leader | pass | 32 cores, shared by 2 | 65.5 | 1 | 0 | 41 | p99 ratio 1.79/1.5 |
| disk-torn-log | pass | 8 cores | 27.5 | 0 | 0.819 | 25 |  |
| dns-first-server-silent | pass | 8 cores | 16.9 | 0 | 0.578 | 25 |  |
| fault-free | pass | 32 cores, shared by 4 | 2785 | 0 | 0 | 479 |  |
| flapping-link | pass | 8 cores | 33.8 | 0 | 0.0767 | 31 |  |
| kill-all-restart-quorum | pass | 32 cores, shared by 4 | 1090 | 1 | 2.34 | 2286 | Rejoin after a restart 2.34/1 s |
| kill-two-restart-one | pass | 8 cores | 9.54 | 1 | 0.442 | 434 |  |
| leader-one-way | pass | 32 cores, shared by 4 | 561 | 2 | 0.731 | 522 | Rejoin after a cut 0.731/0.5 s |
| leaders-killed-in-catch-up | pass | 8 cores | 36.9 | 2 | 1.19 | 27 | Rejoin after a restart 1.19/1 s |
| liars-certificates | **fail:** 1 view changes, expected at most 0 | 32 cores, shared by 4 | 1671 | 1 | 0.742 | 861 | p99 ratio 3.59/1.5 |
| liars-certificates | pass | 32 cores, shared by 2 | 81.9 | 0 | 0.698 | 351 | p99 ratio 1.71/1.5 |
| liars-conflicting-batches | **fail:** 3 view changes, expected at most 0 | 32 cores, shared by 4 | 338 | 3 | 2.14 | 392 | Convergence 2.14/1.5 s; p99 ratio 7.37/1.5 |
| liars-conflicting-batches | pass | 32 cores, shared by 2 | 54.5 | 0 | 0.231 | 78 | p99 ratio 5.97/1.5 |
| liars-corrupt-servers | pass | 32 cores, shared by 2 | 69.1 | 0 | 0.897 | 70 |  |
| liars-equivocation | pass | 32 cores, shared by 4 | 1507 | 11 | 4.55 | 1438 | Convergence 4.55/1.5 s; Backfill 7.46/6.1 s |
| liars-excluded-replicas | pass | 32 cores, shared by 4 | 4162 | 6 | 2.67 | 1626 | Convergence 2.67/1.5 s; p99 2.61/1 s |
| liars-false-replies | pass | 32 cores, shared by 4 | 541 | 0 | 1.1 | 253 |  |
| liars-false-votes | pass | 32 cores, shared by 4 | 356 | 0 | 1.35 | 132 |  |
| liars-forged-requests | pass | 32 cores, shared by 4 | 173 | 0 | 0.376 | 188 |  |
| liars-half-sent-batches | pass | 32 cores, shared by 4 | 115 | 0 | 0.535 | 43 |  |
| liars-invalid-proposals | pass | 32 cores, shared by 2 or 3 | 606 | 9 | 0.822 | 522 |  |
| liars-lead-during-rejoin | pass | 32 cores, shared by 2 or 3 | 85 | 2 | 0.61 | 337 |  |
| liars-mute-leaders | pass | 32 cores, shared by 2 or 3 | 32.8 | 12 | 3.85 | 2802 | Convergence 3.85/1.5 s; Rejoin after a restart 2.82/1 s |
| liars-old-certificates | pass | 32 cores, shared by 2 or 3 | 71.2 | 1 | 0.618 | 46 |  |
| liars-one-censor | pass | 32 cores, shared by 2 or 3 | 2343 | 3 | 1.16 | 1345 | Rejoin after a restart 1.16/1 s |
| liars-one-slow-leader | pass | 32 cores, shared by 2 or 3 | 92.2 | 3 | 1.47 | 408 | Rejoin after a restart 1.47/1 s |
| liars-split-new-view | pass | 32 cores, shared by 2 or 3 | 78.8 | 6 | 1.75 | 509 | Rejoin after a restart 1.75/1 s |
| liars-stalled-servers | pass | 32 cores, shared by 2 or 3 | 38.7 | 0 | 1.83 | 100 | Convergence 1.83/1.5 s |
| liars-ten-slow-leaders | pass | 32 cores, shared by 2 | 176 | 12 | 1.04 | 403 | Rejoin after a restart 1.04/1 s |
| liars-trickling-servers | pass | 32 cores, shared by 2 or 3 | 255 | 0 | 0.676 | 83 |  |
| liars-withheld-batches | pass | 32 cores, shared by 2 or 3 | 60.9 | 0 | 0.28 | 61 | p99 ratio 2.52/1.5 |
| liars-withheld-votes | pass | 32 cores, shared by 2 or 3 | 34.8 | 0 | 0.63 | 350 | p99 ratio 2.87/1.5 |
| link-10-mbit | pass | 8 cores | 10.2 | 0 | 1.16 | 33 |  |
| link-60-mbit | pass | 32 cores, shared by 2 | 60.7 | 0 | 2.12 | 44 | p99 ratio 1.57/1.3 |
| link-loss | pass | 32 cores, shared by 2 or 3 | 51.5 | 0 | 0.486 | 57 |  |
| link-lossy-leader | pass | 32 cores, shared by 2 or 3 | 58.1 | 1 | 0 | 294 |  |
| members-31-34-28 | pass | 32 cores, shared by 2 | 60.7 | 0 | 0.0713 | 58 |  |
| members-cut-five-epochs | pass | 32 cores, shared by 2 | 63 | 0 | 3.15 | 132 | Rejoin after a restart 1.16/1 s; Rejoin from a replaced or damaged disk 3.15/3 s; Rejoin after a cut 0.571/0.5 s |
| members-replace-all | **fail:** 4 view changes, expected at most 0 | 32 cores, shared by 2 or 3 | 15.7 | 4 | 0.127 | 408 | Commit gap 0.408/0.25 s |
| members-rotate-keys | pass | 32 cores, shared by 4 | 124 | 0 | 0 | 168 |  |
| mixed-faults | pass | 8 cores | 2720 | 21 | 0.89 | 751 |  |
| old-view-and-checkpoint | pass | 8 cores | 68.6 | 1 | 0.64 | 39 |  |
| old-view-idle | pass | 8 cores | 22.4 | 10 | 0.256 | 22 |  |
| one-behind | pass | 8 cores | 10.4 | 0 | 0.067 | 12 |  |
| one-behind-after-view-change | pass | 8 cores | 6.78 | 1 | 0.0338 | 8 |  |
| one-behind-status-interval | pass | 8 cores | 10 | 0 | 0.395 | 10 |  |
| partial-suspicion | pass | 8 cores | 36.6 | 1 | 0.0547 | 263 |  |
| pause-5m | pass | 8 cores | 19.3 | 0 | 0.368 | 23 |  |
| rejoin-20-of-100 | pass | 32 cores | 418 | 1 | 2.86 | 447 |  |
| rejoin-at-400000 | pass | 8 cores | 1614 | 0 | 1.57 | 157 | Backfill 12.8/8.13 s; p99 ratio 1.56/1.3; Refused or unanswered 525300/0 instructions |
| rejoin-in-burst | pass | 32 cores, shared by 2 or 3 | 56.1 | 0 | 1.43 | 119 | Backfill 10/7.5 s; p99 ratio 1.5/1.3 |
| rejoin-kinds | pass | 32 cores, shared by 2 or 3 | 60.9 | 1 | 0.668 | 96 | Rejoin after a cut 0.572/0.5 s; Rejoin after a pause 0.668/0.5 s |
| restart-30-million | pass | 8 cores | 34.3 | 0 | 7 | 171 | Rejoin after a restart 7/1 s; Backfill 8.91/7.02 s; Peak resident memory 2485/500 MB |
| restart-and-cut-ten | pass | 32 cores, shared by 2 | 56.6 | 1 | 2.06 | 205 | Rejoin after a restart 2.06/1 s; Rejoin after a cut 0.834/0.5 s; Rejoin after a pause 0.889/0.5 s |
| restart-at-peak | pass | 8 cores | 8094 | 1 | 2.02 | 139 | Rejoin after a restart 2.02/1 s; Backfill 6.93/5.76 s; Refused or unanswered 4329800/0 instructions |
| rolling-restart | pass | 32 cores, shared by 2 | 54.3 | 30 | 1.83 | 42 | Rejoin after a restart 1.83/1 s |
| single-instruction-requests | pass | 8 cores | 1036 | 1 | 1.28 | 80 | Rejoin after a cut 0.546/0.5 s; Rejoin after a restart 1.28/1 s; Refused or unanswered 9343/0 instructions |
| split-2-3-2 | pass | 8 cores | 32.5 | 1 | 0.0623 | 54 | Refused or unanswered 2200/0 instructions |
| split-2-3-2-10m | pass | 8 cores | 39.9 | 1 | 0.101 | 150 | Refused or unanswered 7600/0 instructions |
| split-2-3-2-in-view-change | pass | 8 cores | 28.3 | 2 | 0.127 | 59 |  |
| split-2-3-2-three-views | pass | 8 cores | 19.7 | 3 | 0.411 | 401 |  |
| split-9-12-10 | pass | 32 cores, shared by 4 | 75.8 | 1 | 0.304 | 133 |  |
| split-9-12-10-10m | pass | 32 cores, shared by 2 or 3 | 16.5 | 1 | 0.417 | 208 | Refused or unanswered 29900/0 instructions |
| split-9-12-10-in-view-change | pass | 32 cores, shared by 4 | 97.8 | 2 | 0.662 | 334 |  |
| split-9-12-10-three-views | pass | 32 cores, shared by 4 | 87 | 4 | 1.83 | 667 | Convergence 1.83/1.5 s |
| swap-laggards | pass | 8 cores | 30.3 | 1 | 0.418 | 406 |  |
| sync-storm | pass | 32 cores, shared by 2 | 115 | 0 | 0.556 | 53 |  |
| ten-leaders-cut-off | pass | 32 cores, shared by 4 | 83.5 | 1 | 1.94 | 379 | Rejoin after a cut 1.94/0.5 s |
| ten-leaders-dead | pass | 32 cores, shared by 4 | 84 | 1 | 1.24 | 107 | Rejoin after a restart 1.24/1 s; p99 ratio 5.9/1.5 |
| upgrade-all | pass | 32 cores, shared by 4 | 74.8 | 30 | 3.09 | 273 | Rejoin after a restart 3.09/1 s; Commit gap 0.273/0.25 s |
| upgrade-one-left-behind | pass | 32 cores, shared by 4 | 72.7 | 31 | 4.82 | 229 | Rejoin after a restart 4.82/1 s |

These finished only on earlier commits, before the changes to backfill, recovery status and flood suspension:

| Scenario | Verdict | Machine | First p99, ms | View changes | Worst rejoin, s | Longest gap, ms | Missed targets (value/target) |
|---|---|---|---|---|---|---|---|
| clients-flood | pass | 32 cores, shared; 5477f04 | 52.7 | 0 | 0 | 76 |  |
| cut-30m | pass | 8 cores; 5477f04 | 18.8 | 0 | 0.69 | 144 | Rejoin after a cut 0.69/0.5 s; p99 ratio 7.67/1.5 |
| leader-failures | pass | 32 cores, shared; 5477f04 | 15.9 | 4 | 0.717 | 301 |  |
| liars-batch-flood | pass | 32 cores, shared; 5477f04 | 54.5 | 0 | 0.866 | 281 |  |
| liars-ten-censors | pass | 32 cores, shared; 5477f04 | 15 | 12 | 0.603 | 304 |  |
| liars-trickle-then-stall | pass | 32 cores, shared; 5477f04 | 51.2 | 0 | 1.04 | 36 |  |
| link-120-mbit | pass | 32 cores, shared; 8eb1fde | 17.7 | 3 | 1.59 | 243 | p99 ratio 5.39/1.3 |
| members-observers | pass | 32 cores, shared; 8eb1fde | 15.2 | 0 | 0 | 28 | p99 ratio 4.98/1.5 |
| ten-followers-down | pass | 32 cores, shared; 8eb1fde | 32.4 | 0 | 1.96 | 136 | Rejoin after a restart 1.96/1 s; p99 ratio 15.9/1.5 |

Not run in this pass: links-all-120-mbit.

### Floods

liars-fetch-flood failed twice of two runs on the idle machine, with 7 and 8 view changes and a p99 above 10 s. A peer that overflowed a
queue was suspended until one status interval after its last dropped request. The presumed cause, which was not profiled: with a queue for
each class, the start of a flood is served for long enough to saturate the machine, the flood slows down, and the suspension ends.
Each dropped request now adds an interval, up to 20. With that change alone the scenario passed with a p99 of 28 ms.

The wrong guess was overload: the scenario first failed on a busy machine, and with 10 replicas it passed on both builds.

Three alternating runs of each commit, alone on another 32 cores. That host was contended during two runs of fbb9699 and one of 446c0b1.

| Scenario | Commit | Passed | p99 without a fault, ms | At the onset | During the flood | Worst convergence, s |
|---|---|---|---|---|---|---|
| liars-fetch-flood | 446c0b1 | 3 | 17, 32, 20 | 146, 289, 175 | 37, 77, 28 | 0.67 |
| liars-fetch-flood | fbb9699 | 3 | 86, 36, 22 | 999, 995, 709 | 122, 72, 41 | 1.18 |
| liars-lane-abuse | 446c0b1 | 3 | 26, 48, 18 | 532, 614, 485 | 32, 57, 43 | 1.05 |
| liars-lane-abuse | fbb9699 | **2** | 26, 92, 22 | 1,057, 2,802, 1,130 | 102, 1,696, 127 | 1.35 |

The failure was two view changes. Both onsets, and the latency under lane abuse, are worse than on 446c0b1, and the cause is unknown.
One difference is that the two returning replicas now transfer state where they used to replay.

## Results of the first release

Every scenario file, unchanged, once on commit 88f4e95 at its own load. Each cell is the worst value, bold if it misses its
target. Refused counts instructions that were due while a quorum was connected.

On the 32-core machine, with 31 replicas except in cut-10m. Other work ran beside the two of 10 minutes, and beside rejoin-kinds,
cut-10-of-31, ten-followers-down, sync-storm and fault-free; cut-10-of-31 had a p99 of 77 ms before its fault.

| Scenario | Verdict | View changes | Rejoin or convergence, s | Backfill, s | Commit gap, s | p99 ratio | Peak MB | Refused |
|---|---|---|---|---|---|---|---|---|
| clients-flood | pass | 0 |  |  |  |  | 322 | 0 |
| clients-invalid | pass | 0 |  |  |  | **1.57** | 269 | 0 |
| clients-never-read | pass | 0 |  |  |  | 1.12 | 275 | 0 |
| cut-10-of-31 | pass | 4 | **1.03** | 27.9 |  | **1.52** | 359 | 0 |
| cut-10m | pass | 0 | 0.168 | 91.2 |  | **11.6** | 303 | 0 |
| disk-bit-flips | pass | 0 | 1.28 | 1.54 |  |  | 306 | 0 |
| disk-empty | pass | 0 | 0.672 | 5.09 |  | **4.47** | 318 | 0 |
| disk-old | pass | 1 | 1.13 | 4.83 |  |  | 319 | 0 |
| fault-free | pass | 0 |  |  |  |  | 269 | 0 |
| kill-all-restart-quorum | pass | 1 | 0.767 |  |  |  | 275 | 0 |
| leader-failures | pass | 4 | 0.634 | 1.2 | 0.595 |  | 307 | 0 |
| leader-one-way | pass | 2 | 0.182 | 1.03 | 0.719 |  | 305 | 0 |
| liars-batch-flood | pass | 0 | 0.312 | 0.852 |  | **5.04** | 317 | 0 |
| liars-certificates | pass | 0 | 0.161 | 1.06 |  | 1.42 | 284 | 0 |
| liars-conflicting-batches | pass | 0 | 0.221 | 0.66 |  | 0.961 | 296 | 0 |
| liars-corrupt-servers | pass | 0 | 0.34 | 3.26 |  |  | 319 | 0 |
| liars-equivocation | pass | 4 | 0.344 | 0.962 | 0.152 |  | 308 | 0 |
| liars-excluded-replicas | pass | 2 | 0.874 | 1.05 |  |  | 306 | 0 |
| liars-false-replies | pass | 0 | 0.143 | 0.711 |  | 0.913 | 281 | 0 |
| liars-false-votes | pass | 0 | 0.162 | 0.723 |  | 0.893 | 287 | 0 |
| liars-fetch-flood | pass | 0 | 0.28 | 0.824 |  | 1.27 | 308 | 0 |
| liars-forged-requests | pass | 0 | 0.166 | 1.06 |  | 1.21 | 289 | 0 |
| liars-half-sent-batches | pass | 0 | 0.166 | 0.717 |  | 1.1 | 292 | 0 |
| liars-invalid-proposals | pass | 6 | 0.36 | 0.969 | 0.589 |  | 303 | 0 |
| liars-lane-abuse | pass | 0 | 0.395 | 0.94 |  | **1.52** | 288 | 0 |
| liars-lead-during-rejoin | pass | 2 | 0.441 | 2.8 |  |  | 332 | 0 |
| liars-mute-leaders | pass | 12 | **5.65** | 0.966 | 5.7 |  | 308 | 0 |
| liars-old-certificates | pass | 1 | 0.168 | 0.719 |  | 0.905 | 283 | 0 |
| liars-one-censor | pass | 3 | 0.381 | 1 |  |  | 307 | 0 |
| liars-one-slow-leader | pass | 3 | 0.38 | 0.968 |  |  | 305 | 0 |
| liars-split-new-view | pass | 6 | 0.614 | 0.963 | 0.699 |  | 310 | 0 |
| liars-stalled-servers | pass | 0 | 0.419 | 3.54 |  |  | 325 | 0 |
| liars-ten-censors | pass | 12 | 0.393 | 1.02 |  |  | 341 | 0 |
| liars-ten-slow-leaders | pass | 12 | 0.249 | 1.11 |  |  | 317 | 0 |
| liars-trickling-servers | pass | 0 | 0.915 | 4.05 |  |  | 336 | 0 |
| liars-withheld-batches | pass | 0 | 0.838 | 1.52 |  | 1.04 | 283 | 0 |
| liars-withheld-votes | pass | 0 | 0.133 | 0.805 |  | 1.3 | 283 | 0 |
| rejoin-kinds | pass | 1 | 1.79 | 4.25 |  |  | 353 | 0 |
| rolling-restart | pass | 30 | 0.559 |  | 0.03 |  | 276 | 0 |
| split-9-12-10-10m | pass | 1 | 0.149 |  |  |  | 325 | **9900** |
| split-9-12-10-in-view-change | pass | 2 | 0.142 |  |  |  | 299 | 0 |
| split-9-12-10-three-views | pass | 3 | 0.471 | 0.789 |  |  | 300 | 0 |
| split-9-12-10 | pass | 1 | 0.155 |  |  |  | 309 | 0 |
| sync-storm | pass | 0 | 0.404 | 3.61 |  | **1.64** | 341 | 0 |
| ten-followers-down | pass | 0 | 1.5 | 4.94 |  | **3.49** | 321 | 0 |
| ten-leaders-cut-off | pass | 1 | 0.642 | 2.17 | 0.637 |  | 325 | 0 |
| ten-leaders-dead | pass | 1 | 1.03 | 3.32 | 0.09 | **4.61** | 311 | 0 |

On virtual machines of 8 cores, with 4 or 7 replicas:

| Scenario | Verdict | View changes | Rejoin or convergence, s | Backfill, s | Commit gap, s | p99 ratio | Peak MB | Refused |
|---|---|---|---|---|---|---|---|---|
| accounts-30-million | pass | 0 | 3.45 | 12.4 |  |  | **2346** | 0 |
| ci-namespace | pass | 2 | 0.2 |  |  |  | 72.5 | 0 |
| ci-proxy | pass | 2 | 0.0942 |  |  |  | 72.2 | 0 |
| crash-in-transfer | pass | 0 | 1 | 7.34 |  |  | 287 | 0 |
| cut-1m | pass | 0 | 0.658 | 10.1 |  | **3.38** | 321 | 0 |
| cut-30m | pass | 0 | 0.372 | 87.1 |  | 0.846 | 307 | 0 |
| cut-30s | pass | 0 | 0.549 | 5.36 |  | **5.84** | 311 | 0 |
| cut-5m | pass | 0 | 0.596 | 46.9 |  | **2.99** | 316 | 0 |
| disk-torn-log | pass | 0 | 0.618 |  |  |  | 261 | 0 |
| flapping-link | pass | 0 | 0.0666 |  |  |  | 260 | 0 |
| kill-two-restart-one | pass | 1 | 0.522 |  |  |  | 268 | 0 |
| leaders-killed-in-catch-up | pass | 2 | 1.81 | 4.03 |  |  | 299 | 0 |
| mixed-faults | pass | 19 | 1.05 | 2.07 |  |  | 138 | 0 |
| old-view-and-checkpoint | pass | 1 | 0.537 | 6.01 |  |  | 306 | 0 |
| old-view-idle | pass | 9 | 0.242 |  |  |  | 196 | 0 |
| one-behind-after-view-change | pass | 1 | 0.0252 |  |  |  | 191 | 0 |
| one-behind | pass | 0 | 0.0705 |  |  |  | 193 | 0 |
| partial-suspicion | pass | 1 | 0.049 |  |  |  | 261 | 0 |
| pause-5m | pass | 0 | 0.593 | 71.9 |  | 1.37 | 290 | 0 |
| restart-at-peak | pass | 1 | **4.1** | **6.06** |  |  | 332 | **12.1 million** |
| single-instruction-requests | pass | 1 | 1.88 | 4.04 | 0.059 |  | 320 | 0 |
| split-2-3-2-10m | pass | 1 | 0.125 |  |  |  | 284 | **6400** |
| split-2-3-2-in-view-change | pass | 2 | 0.127 |  |  |  | 278 | **300** |
| split-2-3-2-three-views | pass | 4 | 0.614 | 0.717 |  |  | 283 | **1000** |
| split-2-3-2 | pass | 1 | 0.0806 |  |  |  | 277 | **2300** |
| swap-laggards | pass | 1 | 0.708 | 3.71 |  |  | 322 | 0 |

- The restarted leader of liars-mute-leaders cannot count as rejoined until a view commits, which took the ten mute leaders' 5.7 s.
- The refusals in the splits amount to at most 0.3 s of load. The clients' queues are presumably still full just after the heal.
- restart-at-peak offers more than 8 cores can save. The memory target is for 3 million accounts, not 30 million.

The whole default suite then ran on the same commit and machine, in 20 minutes, with no violation. Its nine scenario files
passed again; the sync storm had 1.33 and 1.41 times the fault-free p99. Its overload on disk missed: 72% of a peak of 396,000/s,
with two view changes.

## Results before the work on tail latency

One run each on the 32-core machine, 31 replicas, at the scenario's own load. Light other work ran beside some. The
commits differ because the simulator found bugs while the set was running; later ones change only batch fetching, the
leader's pinning, the throttling rule and damage reporting. Each cell is the worst value, bold if it misses its target.

| Scenario | Commit | Verdict | Rejoin or convergence, s | Commit gap, s | p99 ratio | Peak MB |
|---|---|---|---|---|---|---|
| clients-flood | 5bb011b | pass |  |  |  | 349 |
| clients-invalid | 5bb011b | pass |  |  | **2.86** | 356 |
| clients-never-read | 5bb011b | pass |  |  | **1.69** | 352 |
| cut-10-of-31 | d597d8e | pass | 0.911 |  | **1.97** | 403 |
| disk-bit-flips | d597d8e | pass | 1.62 |  |  | 361 |
| disk-empty | d597d8e | pass | 1.19 |  | **9.04** | 406 |
| disk-old | d597d8e | pass | 1.93 |  |  | 379 |
| fault-free | d597d8e | pass |  |  |  | 356 |
| kill-all-restart-quorum | 5bb011b | pass | 1.09 |  |  | 355 |
| leader-failures | d597d8e | pass | 0.604 | 0.595 |  | 379 |
| leader-one-way | 5bb011b | pass | 0.233 | 0.733 |  | 359 |
| liars-batch-flood | 3528e32 | pass | 0.533 |  | 1.19 | 374 |
| liars-certificates | 3528e32 | pass | 0.287 |  | 1.37 | 358 |
| liars-conflicting-batches | 3528e32 | pass | 0.225 |  | **2** | 364 |
| liars-corrupt-servers | 3528e32 | pass | 0.479 |  |  | 373 |
| liars-equivocation | 3528e32 | pass | 0.412 | 0.147 |  | 357 |
| liars-excluded-replicas | 3528e32 | pass | 0.586 |  |  | 363 |
| liars-false-replies | 3528e32 | pass | 0.266 |  | 0.973 | 359 |
| liars-false-votes | 3528e32 | pass | 0.21 |  | **6.81** | 346 |
| liars-fetch-flood | 3528e32 | pass | 0.438 |  | **1.65** | 364 |
| liars-forged-requests | 3528e32 | pass | 0.223 |  | 1.27 | 358 |
| liars-half-sent-batches | 3528e32 | pass | 0.548 |  | **10.1** | 356 |
| liars-invalid-proposals | 3528e32 | pass | 0.339 | 0.596 |  | 403 |
| liars-lane-abuse | 3528e32 | pass | 0.47 |  | **15.9** | 349 |
| liars-lead-during-rejoin | 5bb011b | pass | 0.973 |  |  | 375 |
| liars-mute-leaders | 3528e32 | pass | 0.331 | 5.58 |  | 355 |
| liars-old-certificates | 3528e32 | pass | 0.224 |  | 1.03 | 372 |
| liars-one-censor | 3528e32 | pass | 0.387 |  |  | 350 |
| liars-one-slow-leader | 3528e32 | pass | 0.333 |  |  | 371 |
| liars-split-new-view | 3528e32 | pass | 0.542 | 0.651 |  | 356 |
| liars-stalled-servers | 3528e32 | pass | 0.883 |  |  | 391 |
| liars-ten-censors | 3528e32 | pass | 0.421 |  |  | 371 |
| liars-ten-slow-leaders | 3528e32 | pass | 0.674 |  |  | 392 |
| liars-trickling-servers | 3528e32 | pass | 0.504 |  |  | 377 |
| liars-withheld-batches | 3528e32 | pass | 0.288 |  | 1.03 | 367 |
| liars-withheld-votes | 3528e32 | pass | 0.213 |  | 1.16 | 356 |
| rejoin-kinds | 3528e32 | pass | 1.83 |  |  | 380 |
| rolling-restart | 3528e32 | pass | 0.758 | 0.031 |  | 349 |
| split-9-12-10-in-view-change | 5bb011b | pass | 0.201 |  |  | 389 |
| split-9-12-10-three-views | 5bb011b | pass | 0.564 |  |  | 373 |
| split-9-12-10 | 5bb011b | pass | 0.142 |  |  | 360 |
| sync-storm | d597d8e | pass | 0.46 |  | **2.19** | 352 |
| ten-followers-down | d597d8e | pass | 1.18 |  | **8.63** | 366 |
| ten-leaders-cut-off | 5bb011b | pass | 0.845 | 0.634 |  | 382 |
| ten-leaders-dead | 5bb011b | pass | 1.44 | 0.22 | **7.09** | 378 |

The other scenarios ran on virtual machines of 8 cores each, so their times are not comparable with the targets.

| Scenarios | Commit | Result |
|---|---|---|
| The 22 short ones with 4 or 7 replicas | 062e3f3 | Pass |
| cut-5m, pause-5m | 5bb011b | Pass; rejoin 0.59 and 0.62 s |
| cut-30m | d597d8e | Pass; rejoin 0.20 s |
| split-2-3-2-10m; split-9-12-10-10m at 5% of the rate with 100,000 accounts | 5bb011b | Pass |
| cut-10m | d597d8e | **Not completed:** rejoin took 1.45 s, then the machine's 23 GB disk filled before the check. Its last complete run is below |

## First results

One run each, `viewsync-chaos run scenarios/NAME.toml --binary bin/viewsync`, in a network namespace on
the 32-core machine, at the scenario's own load. **The machine was shared: its load average was 60 to 115**
(20 to 65 for the rows of a6905f1 and cdffde4), and the fault-free p99 of 31 replicas varied from 40 to
850 ms. So the times are upper estimates, and the p99 ratios mean nothing and are left out. No run found
a lost, reordered, duplicated or forked request, or a wrong outcome. Bold figures miss their target.

| Scenario | Commit | Verdict | Worst rejoin or convergence | Other | Peak MB |
|---|---|---|---|---|---|
| **31 replicas** | | | | | |
| fault-free | 6c0f1cb | pass | | no view change | 372 |
| cut-10-of-31 | 6c0f1cb | pass | **1.87 s** (0.71 s in an earlier run) | backfill 28 s of 36; 7 view changes for 3 restarts | 417 |
| split-9-12-10 | 6c0f1cb | pass | 0.39 s | | 394 |
| split-9-12-10-in-view-change | 6c0f1cb | pass | 0.29 s | | 369 |
| split-9-12-10-three-views | 6c0f1cb | pass | **1.55 s** (0.55 s earlier) | | 460 |
| split-9-12-10-10m | | not run | | | |
| rolling-restart | 6c0f1cb | pass | **2.04 s** (0.99 s earlier) | gap **149 ms** (83 earlier) | 388 |
| kill-all-restart-quorum | 6c0f1cb | pass | **2.84 s** (1.04 s earlier) | | 383 |
| leader-failures | 6c0f1cb | pass | restart 1.23 s, pause 0.38 s, cut 0.53 s | gap: stopped 36 ms, killed 124, paused 615, cut 644 | 376 |
| leader-one-way | 6c0f1cb | pass | 0.70 s | gap 704 ms | 383 |
| ten-leaders-dead | 6c0f1cb | pass | **3.25 s** | gap 303 ms | 392 |
| ten-leaders-cut-off | 6c0f1cb | pass | **2.52 s** (1.24 s earlier) | gap 676 ms | 486 |
| ten-followers-down | 6c0f1cb | **fail** | **2.43 s** | one view change, expected none | 381 |
| disk-empty | 6c0f1cb | pass | **6.08 s** | backfill **12.6 s** of 10.5; 3 view changes | 425 |
| disk-old | 6c0f1cb | pass | **3.48 s** | backfill 7.9 s of 10.6 | 391 |
| disk-bit-flips | 6c0f1cb | pass | 2.86 s | every damaged block repaired | 429 |
| **7 replicas** | | | | | |
| cut-30s | cdffde4 | pass | 0.28 s | backfill 4.4 s of 12.5 | 364 |
| cut-1m | a6905f1 | pass | 0.57 s | backfill 8.5 s of 20 | 382 |
| cut-5m | | not run | | | |
| cut-10m | 6c0f1cb | pass | 0.51 s (30 s on that commit: 0.73 s) | backfill 109 s of 155 | 392 |
| cut-30m, data in memory | before defect 1 was fixed | **fail** | 0.90 s | one view change, from defect 1; not rerun | 352 |
| pause-5m | after defects 1 to 3 | pass | 0.54 s | backfill 48 s of 80 | 388 |
| split-2-3-2 | 6c0f1cb | pass | 0.15 s | | 461 |
| split-2-3-2-in-view-change | 6c0f1cb | pass | 0.18 s | | 402 |
| split-2-3-2-three-views | 6c0f1cb | pass | 0.89 s | | 424 |
| split-2-3-2-10m | before defect 1 was fixed | pass | 0.14 s | | 383 |
| accounts-30-million | cdffde4 | pass | cut 2.0 s, restart 2.8 s, empty disk 3.5 s | the memory target is for 3 million accounts | 2,257 |
| crash-in-transfer | 6c0f1cb | pass | 1.65 s | | 399 |
| disk-torn-log | 6c0f1cb | pass | 1.89 s | | 421 |
| one-behind, one-behind-after-view-change | 6c0f1cb | pass | 0.04 s, 0.06 s | idle | 214 |
| old-view-idle | 6c0f1cb | pass | cut 0.10 s, restart 0.62 s | idle | 216 |
| old-view-and-checkpoint | a6905f1 | pass | 0.34 s | | 357 |
| leaders-killed-in-catch-up | a6905f1 | pass | cut 0.63 s, restart 1.1 s | | 412 |
| flapping-link | a6905f1 | pass | 0.18 s | no view change in 80 cuts | 466 |
| partial-suspicion | 6c0f1cb | pass | 0.01 s | | 283 |
| swap-laggards | 6c0f1cb | pass | 0.84 s | | 401 |
| single-instruction-requests | a6905f1 | pass | cut **1.71 s**, restart **2.6 s** (0.59 s and 1.63 s earlier) | gap 86 ms | 459 |
| mixed-faults | a6905f1 | pass | 1.15 s | 15 other seeds at 4, 5 and 7 replicas passed too | 152 |
| **4 replicas** | | | | | |
| kill-two-restart-one | 6c0f1cb | pass | 1.16 s | | 276 |

Real processes cannot show three things, which need the simulator: loss of unsynced writes (SIGKILL keeps
the page cache; `truncate_file` only imitates it), delays of chosen messages, and frozen view timers.

## Defects that the scenarios found

| # | Symptom | Cause | State |
|---|---|---|---|
| 1 | A healthy leader handed over after one slow moment | It ran the overdue-request deadline against itself | Fixed |
| 2 | Damaged blocks stayed unrepaired while `history_complete` was true | The first scrub ended at the restored snapshot, not at the end of the log | Fixed |
| 3 | SIGTERM to all replicas caused 1,078 views in 2 s | Every stopping replica handed over at each turn | Fixed |
| 4 | 30 million accounts, empty disk: 17.8 s | The genesis snapshot was written before the replica listened | Fixed, but the fix fetched the whole state (1.35 GB, 10.8 s); fixed again, 3.5 s |
| 5 | Ten restarted replicas took 5.2 s | Rarer checkpoints made them replay instead of transfer | Fixed |
| 6 | A rejoiner reached 564 MB for a second | The replay buffer | Halved; 364 MB in the one run since |
| 7 | About 1 s after ten replicas return, f+1 followers find a request overdue and replace a correct leader | Saturation of the shared machine during the burst | Deadlines allow for a surge in round trips; no recurrence in the first release's run of ten-followers-down |

`disk-bit-flips` was changed once after a failure: it ended 3 s after the restart, before a scrub at
16 MiB/s could finish. A wait of 20 s was added and the check kept. It still failed, which exposed defect 2.

## Cutting links

A partition must drop packets silently. Three ways were considered; only the chosen ones were built.

- A namespace and a veth pair per replica is closest to separate hosts, but adds forwarding for 930 links
  on a machine that is already short of CPU, and named namespaces outlive a killed runner.
- **One unnamed namespace**, in which replica i dials replica j at 127.1.i.j, identifies both ends of each
  packet by one address. Two nftables sets then describe any cut, and the kernel cleans up. With a user
  namespace it also runs without root, which was tested as `nobody`.
- **A TCP relay** needs no privilege at all, so `go test` uses it. It hides retransmission backoff and
  refused connections, so no figure above comes from it.

Polling for `view_change` and then cutting would miss a view change of a few milliseconds. Pausing the
next leader holds it open instead. Three different installed views cannot be reached by cuts alone,
because the second view change needs the group that must not see it: that group sends VIEW-CHANGE into the
paused leader's socket buffer and is cut off before the leader resumes.

Wrong guesses in the runner: handling SIGPIPE like SIGTERM ended runs, because socket writes raise it; a
replica with a lost disk was counted towards the quorum that must recover it; and the first view was not
counted when the first step followed at once.

## The checker's cost

Re-executing every log would cost 31 ledgers. Instead one log is replayed, and the others are compared by
sums of per-block hashes over 256 blocks; sums allow any range to be compared with the reference's prefix
sums. Client records are summed per 1,024 requests in three hashes (content, position, outcome), which
tells the kinds of violation apart without moving the records.

| 2.64 million instructions, 16,863 blocks, data in memory | Time | Resident memory | Output |
|---|---|---|---|
| Digest of one log | 2.1 s | 85 MB | 29 KB |
| Digest of the history | 1.0 s | 27 MB | 5 KB |
| Check, with the reference's own digest | 5.0 s | 88 MB | |

The largest check was 29 million instructions in 7 logs: 117 s from disk on the busy machine. With 31
logs the largest was 6.5 million. The sequential ledger takes 330 ns a transfer on 3 million accounts.
