# Fault scenarios on real processes

## Latest results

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
| 7 | About 1 s after ten replicas return, f+1 followers find a request overdue and replace a correct leader | Probably CPU starvation on the shared machine; not confirmed | **Open** |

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
