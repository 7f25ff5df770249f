# Votes that wait for payload, or certified availability

**Problem.** A voter sends PREPARE only once it holds every batch of the block. While f replicas do not vote, each correct voter is needed, so one
missing batch at one voter stalls every lane. Acknowledgments do not prevent that: a Byzantine replica can acknowledge and then not vote.

**Chosen: votes wait.** Neither design wins everywhere.

- Certificates win when Byzantine origins or relays omit voters. At 16 replicas, the worst of those scenarios falls from 285 to 91 ms at the median, and from 477 to 292 ms at
  p99. Both are far within the 5 s bound.
- In three of those four scenarios the gain needs a trigger of one report. One Byzantine voter can then put every lane on certificates, which adds 16 to 19 ms to the median,
  doubles disk writes and signatures, and adds 44% to 100% to the syncs.
- They do not help a needed voter with a full link, the only case here that takes seconds.
- They cost about 490 lines in the core and the log, two messages, a new record kind, and the rule that a quorum holds each block whole.

Reconsider if latency beside Byzantine origins gets a target below 0.5 s, or if the leader's control messages get priority on a full downlink.

## The prototype

It is commit aa76ba4, which bb9d549 reverts.

1. For an awaited lane, a voter checks every signature of a batch, writes the batch to its log, syncs, and sends the leader a signature of the batch reference.
2. The leader proposes the batch once it has a quorum of those. It sends the certificate only to the voters that have not signed.
3. A voter may PREPARE a block whose missing batches are certified. It stores the header and the batches that it has, and fetches the rest before it executes.
4. A stored batch survives restarts and is served by digest. It is released once the log holds every committed block that could contain it. Each origin has a quota of twice its lane weight.
5. Once an obligation is late, a quorum of acknowledgments suffices again, because acknowledgments create the obligations.

The Promela models have no payloads, so they are unchanged. Two checkers of the simulator changed with the design. Copies are counted for the header and for each batch
instead of the whole block. Durability covers availability votes, and accepts a stored header for a PREPARE.

| Check | Result |
|---|---|
| Seeds 1 to 3,000 | No failure. 1,417 form a certificate, and 456 prepare without a batch |
| Seeds 1 to 5,000, before the last rebase | One failure: in seed 4693 the simulator itself panics when it releases a held message of a stopped sender |
| Mutation: release stored batches and headers at once | 59 of 200 seeds fail |
| Mutation: do not store the held batches of a partial block | 1 of 1,000 seeds fails |

Not built: backfill does not assemble a block from the batches of several peers; a batch is written again with its block; a lost certificate is not resent; no Byzantine
behavior of the seeds aims at the new messages. The scripted tests of the simulator were not run with it.

## Method

`go test ./internal/testing/simulation -run none -bench CertifiedAvailability -benchtime 1x`, at that commit. All times are simulated, with round trips of 20 ms and log writes
of 0.2 to 3 ms. Signatures are counted but cost no CPU time, which favors certificates. The load is open loop and Poisson: 400 requests of 7,000 bytes a second, 30% from one correct
origin. Latency runs from the submission of a correct member's request, 10 ms from its origin, until f+1 correct replicas have executed it. The gap is the longest time between two
such executions of blocks with batches. Both cover seconds 2 to 5 of the fault. Each figure is the median of three seeds.

| Fault | Meaning |
|---|---|
| no-votes | f Byzantine replicas acknowledge, but neither vote on blocks nor serve fetches. So do those of the next two rows |
| relays-drop, relays-omit-f | As relays they forward to no correct follower, or omit f of them |
| origins-omit-1, -f, -more | As origins they omit 1, f or f+1 correct voters |
| crashed | f replicas are stopped, and their members submit nothing. A replica then receives 19 Mbit/s instead of 26 |
| -down-N, -up-N | One needed voter has a downlink or uplink of N Mbit/s |
| -late | Pushed batches, and nothing else, reach one needed voter 100 ms late |

The variants are **wait**, the chosen design; **signed**, in which any Byzantine replicas send their availability votes; and **unsigned**, in which they do not.
A lane is awaited after f+1 reports (**weak-quorum**, the chosen design), after **one-report**, or **always**.

## Summary

p50 / p99 / gap, in ms. Certificates use one report here.

| n | Fault | Votes wait | Certified, signed | Certified, unsigned |
|---|---|---|---|---|
| 16 | none | 60 / 67 / 16 | 60 / 67 / 16 |  |
| 16 | no-votes | 63 / 69 / 15 | 63 / 69 / 15 | 63 / 69 / 15 |
| 16 | relays-drop | 67 / 90 / 16 | 66 / 94 / 15 | 77 / 96 / 16 |
| 16 | relays-omit-f | 89 / 237 / 140 | 84 / 190 / 128 | 91 / 289 / 148 |
| 16 | origins-omit-1 | 285 / 477 / 343 | 63 / 70 / 14 | 68 / 288 / 164 |
| 16 | origins-omit-f | 176 / 201 / 63 | 64 / 71 / 21 | 82 / 292 / 130 |
| 16 | origins-omit-more | 162 / 196 / 104 | 64 / 146 / 103 | 65 / 272 / 126 |
| 16 | crashed-late | 258 / 295 / 56 | 184 / 199 / 20 |  |
| 16 | no-votes-late | 272 / 470 / 310 | 81 / 191 / 24 | 180 / 199 / 18 |
| 16 | crashed-down-22 | 85 / 185 / 60 | 85 / 185 / 60 |  |
| 16 | crashed-down-16 | 1582 / 3284 / 931 | 2060 / 3824 / 1445 |  |
| 16 | crashed-up-10 | 505 / 974 / 204 | 477 / 1135 / 222 |  |
| 16 | no-votes-down-32 | 68 / 109 / 35 | 68 / 109 / 35 | 68 / 109 / 35 |
| 16 | no-votes-down-28 | 96 / 412 / 268 | 96 / 412 / 268 | 96 / 412 / 268 |
| 16 | no-votes-down-20 | 498 / 1392 / 677 | 501 / 2485 / 756 | 501 / 2853 / 835 |
| 16 | no-votes-up-10 | 456 / 2408 / 696 | 310 / 5689 / 457 | 390 / 2282 / 915 |
| 31 | relays-omit-f | 161 / 205 / 137 | 88 / 214 / 134 | 94 / 305 / 132 |
| 31 | origins-omit-1 | 305 / 562 / 398 | 66 / 76 / 14 | 72 / 309 / 266 |

## Wrong guesses

- **That the existing trigger would do.** An origin or relay that omits at most f voters never draws f+1 reports, so no certificate forms and the figures are those of waiting votes.
- **That certificates help a full link.** With f replicas stopped, a certificate needs the slow voter as well. With Byzantine replicas that sign, the certificate shares the leader's
  connection with proposals, and batches arrive over all the others. In one run each at 20 and 28 Mbit/s, none of 1,155 certificates reached that voter before its batch. Only
  no-votes-late shows the expected gain.
- **That a withheld availability vote delays only its own lane.** Byzantine replicas still acknowledge, so the batch becomes a late obligation, rule 5 applies, and every lane stalls.
  In three of the four omission scenarios p99 is then worse than with waiting votes. Delaying rule 5 until the batch is 0.5 s old lowered p99 from 451, 309 and 311 ms to 178, 267 and 170 ms for the
  three origin faults, but replaced a correct leader in one (one seed, before the last rebase). A full solution would derive obligations from availability votes sent to every voter, at n times the messages.
- **That one report alone would give the gain.** With waiting votes it lowers the median of origins-omit-f from 176 to 82 ms and of crashed-late from 258 to 181 ms, but raises that of
  origins-omit-1 from 285 to 348 ms.

## All results

Times are in ms, with the worst seed in parentheses. Onset is the highest latency in the first 2 s of the fault. Received and disk are MB/s, and signatures, checks and syncs are per
second, all for an average replica. A row that equals an earlier one of its fault is left out.

### 16 replicas, f = 5

| Fault | Trigger | Variant | p50 | p99 | Gap | Onset | Received | Disk | Signatures | Checks | Syncs | View changes |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| none | weak-quorum | wait | 60 (60) | 67 (67) | 16 (18) | 68 (69) | 3.34 | 3.25 | 394 | 4195 | 303 | 0 (0) |
| none | always | wait | 73 (73) | 87 (88) | 16 (16) | 89 (91) | 3.31 | 3.18 | 395 | 4191 | 303 | 0 (0) |
| none | always | signed | 76 (76) | 90 (91) | 14 (14) | 93 (94) | 3.51 | 6.51 | 781 | 4690 | 437 | 0 (0) |
| no-votes | weak-quorum | wait | 63 (63) | 69 (70) | 15 (22) | 71 (71) | 3.22 | 3.32 | 402 | 4214 | 302 | 0 (0) |
| no-votes | always | wait | 77 (77) | 90 (91) | 14 (17) | 94 (94) | 3.19 | 3.25 | 401 | 4205 | 301 | 0 (0) |
| no-votes | always | signed | 81 (81) | 95 (95) | 19 (19) | 97 (98) | 3.23 | 6.33 | 776 | 4653 | 449 | 0 (0) |
| no-votes | always | unsigned | 82 (82) | 97 (97) | 16 (20) | 99 (99) | 3.21 | 6.33 | 770 | 4626 | 448 | 0 (0) |
| relays-drop | weak-quorum | wait | 67 (71) | 90 (90) | 16 (19) | 333 (388) | 3.25 | 3.33 | 400 | 4188 | 300 | 0 (0) |
| relays-drop | weak-quorum | signed | 67 (71) | 94 (94) | 20 (20) | 293 (328) | 3.18 | 4.56 | 541 | 4367 | 370 | 0 (0) |
| relays-drop | weak-quorum | unsigned | 66 (79) | 97 (97) | 18 (18) | 386 (422) | 3.32 | 4.80 | 557 | 4411 | 379 | 0 (0) |
| relays-drop | one-report | signed | 66 (76) | 94 (94) | 15 (16) | 293 (473) | 3.14 | 4.58 | 549 | 4324 | 374 | 0 (0) |
| relays-drop | one-report | unsigned | 77 (78) | 96 (96) | 16 (20) | 374 (405) | 3.09 | 4.66 | 567 | 4355 | 386 | 0 (0) |
| relays-drop | always | wait | 77 (77) | 91 (91) | 18 (18) | 391 (398) | 3.16 | 3.23 | 402 | 4206 | 302 | 0 (0) |
| relays-drop | always | signed | 80 (80) | 95 (96) | 16 (18) | 318 (345) | 3.23 | 6.31 | 778 | 4638 | 448 | 0 (0) |
| relays-drop | always | unsigned | 82 (82) | 97 (97) | 18 (20) | 384 (405) | 3.22 | 6.39 | 776 | 4649 | 446 | 0 (0) |
| relays-omit-f | weak-quorum | wait | 89 (116) | 237 (246) | 140 (158) | 223 (245) | 3.13 | 3.16 | 292 | 2940 | 170 | 0 (0) |
| relays-omit-f | one-report | wait | 104 (120) | 222 (244) | 150 (158) | 272 (274) | 3.10 | 3.15 | 299 | 2942 | 177 | 0 (0) |
| relays-omit-f | one-report | signed | 84 (86) | 190 (221) | 128 (156) | 262 (278) | 3.25 | 5.86 | 669 | 4152 | 403 | 0 (0) |
| relays-omit-f | one-report | unsigned | 91 (91) | 289 (301) | 148 (156) | 385 (397) | 3.25 | 5.77 | 636 | 3737 | 380 | 0 (0) |
| relays-omit-f | always | wait | 99 (123) | 214 (217) | 136 (156) | 260 (268) | 3.21 | 3.22 | 312 | 3030 | 194 | 0 (0) |
| relays-omit-f | always | signed | 81 (81) | 95 (95) | 18 (18) | 99 (217) | 3.28 | 6.36 | 770 | 4688 | 448 | 0 (0) |
| relays-omit-f | always | unsigned | 87 (89) | 296 (299) | 104 (114) | 382 (384) | 3.20 | 6.40 | 756 | 4307 | 431 | 0 (0) |
| origins-omit-1 | weak-quorum | wait | 285 (322) | 477 (491) | 343 (356) | 483 (488) | 3.11 | 2.99 | 141 | 1172 | 70 | 0 (0) |
| origins-omit-1 | one-report | wait | 348 (372) | 543 (580) | 338 (349) | 570 (583) | 3.17 | 3.01 | 136 | 1198 | 66 | 0 (0) |
| origins-omit-1 | one-report | signed | 63 (63) | 70 (70) | 14 (18) | 312 (339) | 3.18 | 3.99 | 487 | 4353 | 347 | 0 (0) |
| origins-omit-1 | one-report | unsigned | 68 (70) | 288 (290) | 164 (256) | 237 (296) | 3.35 | 3.93 | 386 | 2930 | 262 | 0 (0) |
| origins-omit-1 | always | wait | 295 (319) | 485 (486) | 322 (328) | 497 (499) | 3.13 | 2.96 | 140 | 1180 | 70 | 0 (0) |
| origins-omit-1 | always | signed | 81 (81) | 94 (95) | 15 (16) | 323 (325) | 3.33 | 6.38 | 775 | 4715 | 448 | 0 (0) |
| origins-omit-1 | always | unsigned | 98 (129) | 278 (289) | 160 (162) | 268 (299) | 3.44 | 6.46 | 665 | 3188 | 402 | 0 (0) |
| origins-omit-f | weak-quorum | wait | 176 (176) | 201 (201) | 63 (70) | 211 (227) | 3.02 | 3.07 | 231 | 2181 | 134 | 0 (0) |
| origins-omit-f | one-report | wait | 82 (83) | 98 (116) | 32 (33) | 196 (217) | 3.10 | 3.14 | 355 | 3248 | 213 | 0 (0) |
| origins-omit-f | one-report | signed | 64 (67) | 71 (94) | 21 (22) | 352 (377) | 3.35 | 4.38 | 457 | 4614 | 330 | 0 (0) |
| origins-omit-f | one-report | unsigned | 82 (82) | 292 (293) | 130 (131) | 301 (311) | 3.23 | 3.72 | 346 | 2776 | 208 | 0 (0) |
| origins-omit-f | always | wait | 96 (97) | 119 (121) | 32 (34) | 244 (256) | 3.13 | 3.15 | 354 | 3243 | 212 | 0 (0) |
| origins-omit-f | always | signed | 83 (83) | 95 (95) | 13 (15) | 367 (388) | 3.47 | 6.43 | 748 | 4945 | 439 | 0 (0) |
| origins-omit-f | always | unsigned | 127 (130) | 263 (263) | 133 (134) | 268 (270) | 3.42 | 6.28 | 643 | 3103 | 365 | 0 (0) |
| origins-omit-more | weak-quorum | wait | 162 (165) | 196 (196) | 104 (111) | 204 (238) | 3.38 | 3.06 | 214 | 1944 | 98 | 0 (0) |
| origins-omit-more | weak-quorum | signed | 65 (65) | 131 (192) | 90 (124) | 339 (462) | 3.45 | 4.09 | 451 | 4295 | 311 | 0 (0) |
| origins-omit-more | weak-quorum | unsigned | 66 (70) | 286 (292) | 130 (152) | 215 (301) | 3.66 | 3.80 | 403 | 3369 | 245 | 0 (0) |
| origins-omit-more | one-report | wait | 162 (167) | 196 (202) | 99 (111) | 204 (238) | 3.30 | 3.05 | 213 | 1944 | 98 | 0 (0) |
| origins-omit-more | one-report | signed | 64 (65) | 146 (212) | 103 (198) | 231 (273) | 3.37 | 4.02 | 452 | 4356 | 316 | 0 (0) |
| origins-omit-more | one-report | unsigned | 65 (65) | 272 (284) | 126 (134) | 271 (307) | 3.60 | 3.81 | 408 | 3448 | 252 | 0 (0) |
| origins-omit-more | always | wait | 182 (182) | 218 (220) | 102 (131) | 244 (246) | 3.34 | 3.02 | 215 | 1986 | 100 | 0 (0) |
| origins-omit-more | always | signed | 84 (84) | 148 (161) | 76 (98) | 273 (302) | 3.46 | 6.38 | 752 | 4813 | 437 | 0 (0) |
| origins-omit-more | always | unsigned | 92 (93) | 228 (245) | 133 (156) | 240 (259) | 3.88 | 6.52 | 695 | 3650 | 388 | 0 (0) |
| crashed-late | weak-quorum | wait | 258 (258) | 295 (310) | 56 (64) | 298 (331) | 2.39 | 2.48 | 234 | 2114 | 145 | 0 (0) |
| crashed-late | weak-quorum | signed | 184 (258) | 265 (300) | 82 (88) | 361 (368) | 2.42 | 4.69 | 611 | 4071 | 370 | 0 (0) |
| crashed-late | one-report | wait | 181 (181) | 195 (195) | 20 (22) | 197 (221) | 2.55 | 2.69 | 391 | 4003 | 293 | 0 (0) |
| crashed-late | one-report | signed | 184 (184) | 199 (199) | 20 (20) | 219 (232) | 2.56 | 5.09 | 641 | 4333 | 388 | 0 (0) |
| crashed-late | always | wait | 181 (181) | 195 (196) | 22 (26) | 197 (349) | 2.52 | 2.65 | 388 | 3977 | 292 | 0 (0) |
| crashed-late | always | signed | 184 (184) | 198 (198) | 24 (28) | 359 (386) | 2.54 | 5.16 | 646 | 4301 | 390 | 0 (0) |
| no-votes-late | weak-quorum | wait | 272 (284) | 470 (501) | 310 (324) | 481 (576) | 3.08 | 2.94 | 150 | 1243 | 79 | 0 (0) |
| no-votes-late | weak-quorum | signed | 242 (249) | 381 (498) | 219 (320) | 462 (476) | 3.16 | 4.15 | 285 | 1490 | 191 | 0 (0) |
| no-votes-late | weak-quorum | unsigned | 259 (268) | 470 (474) | 228 (239) | 506 (519) | 3.17 | 4.03 | 285 | 1456 | 189 | 0 (0) |
| no-votes-late | one-report | wait | 279 (292) | 492 (517) | 303 (304) | 490 (520) | 3.18 | 3.12 | 159 | 1283 | 84 | 0 (0) |
| no-votes-late | one-report | signed | 81 (81) | 191 (192) | 24 (26) | 318 (389) | 3.26 | 6.16 | 733 | 4711 | 422 | 0 (0) |
| no-votes-late | one-report | unsigned | 180 (181) | 199 (199) | 18 (20) | 312 (396) | 3.29 | 6.53 | 743 | 4577 | 433 | 0 (0) |
| no-votes-late | always | wait | 274 (281) | 492 (510) | 302 (303) | 533 (536) | 3.12 | 3.00 | 157 | 1258 | 85 | 0 (0) |
| no-votes-late | always | signed | 82 (83) | 190 (190) | 20 (22) | 193 (194) | 3.24 | 6.28 | 750 | 4750 | 426 | 0 (0) |
| no-votes-late | always | unsigned | 181 (182) | 199 (199) | 18 (28) | 202 (202) | 3.19 | 6.41 | 742 | 4534 | 432 | 0 (0) |
| crashed-down-22 | weak-quorum | wait | 85 (111) | 185 (257) | 60 (62) | 193 (314) | 2.40 | 2.51 | 352 | 3406 | 234 | 0 (0) |
| crashed-down-22 | weak-quorum | signed | 85 (148) | 185 (283) | 60 (79) | 193 (314) | 2.40 | 2.51 | 352 | 3406 | 234 | 0 (0) |
| crashed-down-22 | one-report | signed | 85 (115) | 185 (374) | 60 (67) | 193 (314) | 2.40 | 2.51 | 352 | 3406 | 234 | 0 (0) |
| crashed-down-22 | always | wait | 127 (130) | 264 (321) | 54 (56) | 570 (591) | 2.44 | 2.50 | 328 | 3129 | 219 | 0 (0) |
| crashed-down-22 | always | signed | 134 (136) | 253 (455) | 76 (82) | 556 (806) | 2.49 | 5.02 | 598 | 3415 | 372 | 0 (0) |
| crashed-down-16 | weak-quorum | wait | 1582 (1826) | 3284 (3868) | 931 (1234) | 4450 (4792) | 1.84 | 2.92 | 64 | 582 | 28 | 3 (3) |
| crashed-down-16 | weak-quorum | signed | 2100 (2659) | 3854 (5536) | 652 (1206) | 5084 (6082) | 1.83 | 2.75 | 68 | 549 | 27 | 3 (4) |
| crashed-down-16 | one-report | wait | 1826 (2145) | 3868 (5031) | 1224 (1468) | 4792 (5251) | 1.80 | 2.92 | 56 | 582 | 24 | 4 (4) |
| crashed-down-16 | one-report | signed | 2060 (2565) | 3824 (6934) | 1445 (1860) | 4564 (5318) | 1.99 | 3.68 | 73 | 552 | 29 | 3 (5) |
| crashed-down-16 | always | wait | 2234 (3158) | 5554 (6687) | 1134 (2210) | 5739 (6838) | 1.89 | 1.55 | 63 | 628 | 26 | 2 (3) |
| crashed-down-16 | always | signed | 3102 (10147) | 6221 (13928) | 1311 (9586) | 6424 (11504) | 2.03 | 4.67 | 218 | 797 | 124 | 3 (4) |
| crashed-up-10 | weak-quorum | wait | 505 (2543) | 974 (5796) | 204 (411) | 1776 (3575) | 2.23 | 2.19 | 136 | 1159 | 78 | 0 (0) |
| crashed-up-10 | weak-quorum | signed | 482 (801) | 1477 (2503) | 201 (360) | 1175 (2073) | 2.52 | 3.88 | 299 | 1341 | 189 | 0 (0) |
| crashed-up-10 | one-report | wait | 429 (492) | 1058 (1130) | 204 (394) | 1390 (1737) | 2.28 | 2.23 | 178 | 1628 | 110 | 0 (0) |
| crashed-up-10 | one-report | signed | 477 (2024) | 1135 (4176) | 222 (251) | 1685 (2411) | 2.27 | 3.57 | 250 | 1548 | 155 | 0 (2) |
| crashed-up-10 | always | wait | 8569 (10775) | 11820 (17888) | 294 (500) | 12072 (12419) | 2.08 | 0.50 | 80 | 661 | 37 | 1 (3) |
| crashed-up-10 | always | signed | 6417 (6445) | 9103 (10023) | 2100 (2140) | 9192 (9366) | 2.46 | 3.43 | 184 | 462 | 87 | 5 (5) |
| no-votes-down-32 | weak-quorum | wait | 68 (71) | 109 (142) | 35 (66) | 112 (230) | 3.20 | 3.29 | 389 | 3966 | 279 | 0 (0) |
| no-votes-down-32 | always | wait | 84 (87) | 124 (248) | 22 (130) | 127 (205) | 3.23 | 3.28 | 394 | 4051 | 285 | 0 (0) |
| no-votes-down-32 | always | signed | 91 (91) | 140 (201) | 32 (118) | 267 (270) | 3.30 | 6.34 | 753 | 4274 | 437 | 0 (0) |
| no-votes-down-32 | always | unsigned | 92 (99) | 171 (222) | 34 (96) | 135 (168) | 3.28 | 6.48 | 760 | 4432 | 438 | 0 (0) |
| no-votes-down-28 | weak-quorum | wait | 96 (126) | 412 (472) | 268 (354) | 271 (406) | 3.24 | 3.18 | 298 | 2742 | 198 | 0 (0) |
| no-votes-down-28 | always | wait | 113 (119) | 276 (283) | 185 (196) | 263 (332) | 3.23 | 3.14 | 304 | 2761 | 204 | 0 (0) |
| no-votes-down-28 | always | signed | 176 (249) | 497 (637) | 347 (366) | 490 (518) | 3.27 | 6.54 | 595 | 2362 | 378 | 0 (0) |
| no-votes-down-28 | always | unsigned | 125 (130) | 269 (270) | 130 (168) | 294 (425) | 3.26 | 6.37 | 660 | 3151 | 402 | 0 (0) |
| no-votes-down-20 | weak-quorum | wait | 498 (501) | 1392 (2853) | 677 (936) | 2237 (4043) | 3.08 | 2.97 | 94 | 1011 | 41 | 2 (3) |
| no-votes-down-20 | weak-quorum | signed | 501 (505) | 2485 (2853) | 756 (936) | 3899 (4043) | 3.17 | 3.05 | 94 | 1033 | 41 | 3 (3) |
| no-votes-down-20 | weak-quorum | unsigned | 501 (509) | 2853 (2902) | 835 (936) | 3592 (4043) | 3.11 | 3.05 | 94 | 1032 | 41 | 3 (3) |
| no-votes-down-20 | always | wait | 491 (526) | 895 (1901) | 656 (756) | 1323 (1361) | 3.17 | 3.01 | 102 | 1029 | 45 | 3 (4) |
| no-votes-down-20 | always | signed | 590 (593) | 1136 (1896) | 796 (858) | 965 (1504) | 3.37 | 7.01 | 447 | 1364 | 272 | 3 (4) |
| no-votes-down-20 | always | unsigned | 379 (481) | 2242 (3196) | 240 (1206) | 1206 (4267) | 3.12 | 6.53 | 436 | 970 | 298 | 2 (3) |
| no-votes-up-10 | weak-quorum | wait | 456 (488) | 2408 (7670) | 696 (738) | 1450 (2453) | 3.07 | 3.17 | 126 | 1170 | 66 | 2 (3) |
| no-votes-up-10 | weak-quorum | signed | 368 (393) | 3082 (3592) | 416 (816) | 1048 (4120) | 3.25 | 4.38 | 264 | 1675 | 172 | 0 (3) |
| no-votes-up-10 | weak-quorum | unsigned | 336 (432) | 3515 (8561) | 436 (598) | 2049 (9844) | 3.05 | 4.02 | 301 | 1931 | 200 | 0 (3) |
| no-votes-up-10 | one-report | signed | 310 (393) | 5689 (7340) | 457 (816) | 4120 (6915) | 3.21 | 4.17 | 310 | 2035 | 206 | 0 (3) |
| no-votes-up-10 | one-report | unsigned | 390 (439) | 2282 (3515) | 915 (1258) | 1128 (2049) | 3.17 | 4.11 | 232 | 1277 | 144 | 2 (4) |
| no-votes-up-10 | always | wait | 413 (468) | 2720 (4708) | 416 (796) | 1128 (1189) | 3.19 | 2.92 | 142 | 1359 | 78 | 2 (3) |
| no-votes-up-10 | always | signed | 411 (524) | 3279 (5798) | 476 (532) | 2780 (6395) | 3.29 | 6.36 | 485 | 1511 | 330 | 0 (2) |
| no-votes-up-10 | always | unsigned | 370 (542) | 3493 (6357) | 600 (852) | 3113 (3302) | 3.20 | 6.41 | 483 | 1212 | 324 | 0 (4) |

### 31 replicas, f = 10

Only these were run.

| Fault | Trigger | Variant | p50 | p99 | Gap | Onset | Received | Disk | Signatures | Checks | Syncs | View changes |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| none | weak-quorum | wait | 62 (62) | 73 (73) | 12 (18) | 75 (76) | 3.81 | 3.37 | 270 | 4955 | 202 | 0 (0) |
| none | always | wait | 77 (77) | 95 (95) | 12 (16) | 99 (99) | 3.85 | 3.37 | 270 | 4973 | 202 | 0 (0) |
| none | always | signed | 79 (80) | 97 (98) | 14 (16) | 100 (101) | 3.84 | 6.48 | 640 | 5437 | 409 | 0 (0) |
| relays-omit-f | weak-quorum | wait | 161 (165) | 205 (209) | 137 (144) | 214 (220) | 3.44 | 3.09 | 198 | 3152 | 107 | 0 (0) |
| relays-omit-f | one-report | signed | 88 (88) | 214 (220) | 134 (160) | 286 (301) | 3.59 | 5.28 | 466 | 4747 | 320 | 0 (0) |
| relays-omit-f | one-report | unsigned | 94 (102) | 305 (317) | 132 (133) | 445 (458) | 3.61 | 5.41 | 472 | 4525 | 313 | 0 (0) |
| origins-omit-1 | weak-quorum | wait | 305 (320) | 562 (568) | 398 (420) | 600 (608) | 3.50 | 2.95 | 120 | 1553 | 64 | 0 (0) |
| origins-omit-1 | one-report | signed | 66 (66) | 76 (77) | 14 (16) | 286 (376) | 3.54 | 4.05 | 363 | 5113 | 278 | 0 (0) |
| origins-omit-1 | one-report | unsigned | 72 (76) | 309 (310) | 266 (270) | 372 (408) | 3.62 | 3.86 | 310 | 3712 | 226 | 0 (0) |
| origins-omit-more | weak-quorum | wait | 184 (184) | 212 (214) | 97 (119) | 215 (218) | 3.63 | 3.12 | 154 | 2461 | 77 | 0 (0) |
| origins-omit-more | weak-quorum | signed | 70 (73) | 175 (198) | 98 (129) | 225 (271) | 3.84 | 4.32 | 340 | 5464 | 244 | 0 (0) |
| origins-omit-more | weak-quorum | unsigned | 69 (69) | 293 (296) | 132 (132) | 219 (309) | 3.70 | 4.06 | 329 | 4217 | 201 | 0 (0) |
