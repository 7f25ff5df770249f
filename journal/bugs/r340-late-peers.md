# R340: a lossy rejoin exceeded 10 s if half of the peers reconnected late

**Found by** an independent test of the attempt at [R261](r261-wait-for-holders.md), on real processes.

**How it showed.** One of seven replicas fetches 7.2 MB at round trips of 60 ms and 2% loss. Its links to three peers heal 1 s before the other three.
Times count from the first heal. Two clusters shared nine cores of a busy machine. One cluster whose links healed together took 4.7 to 8.0 s.

| Build | Seconds | Mean | Over 10 s after the second heal |
|---|---|---|---|
| f7d2fbb | 9.6 to 16.2 | 12.4 | 8 of 12 |
| With the changes for R83 and R260 | 10.7 to 15.6 | 13.0 | 11 of 12 |
| With those and the attempt at R261 | 10.2 to 14.5 | 12.6 | 4 of 6 |
| The same without R260 | 10.5 to 15.9 | 13.1 | 5 of 6 |

**Cause.** The first f+1 peers certify the target. Later ones have executed past it, and under load no two checkpoints share a balance chunk. So only a later checkpoint can use their connections.
The transfer assumed that a change of target is affordable only before the download, and waited 1.5 s for one. Reconnections often took longer. The change was costly only because it
dropped the responses in transit, two chunks for each holder, and then requested the new manifest behind them. A chunk of one checkpoint is the base of a difference of a few KB to the next.

**Fix.** The download begins at once, and moves to a checkpoint with more holders at any time at which that shortens it.

- The new manifest comes from a peer that lacks the target, whose connection is idle. The download runs until it has arrived, so faulty peers cannot stall it with an offer.
- Responses in transit count after any change of target. Their chunks are requested last, as differences with their own size estimate.
- A peer that says that it lacks the target is not asked for chunks. Its refusals had occupied the window, and demoted it just before it was needed.

| Attempt | Seconds from the first heal, six cores of a busy machine |
|---|---|
| None (953c076) | 13.0 |
| Change the target, then fetch its manifest; keep the responses | 5.8 to 12.9 in 13 runs. The manifest took up to 1.4 s behind the chunks of a holder |
| The fix | 5.6 to 9.0 in 21 runs, and 10.7 in one |
| The fix, with three peers 3 s late | 7.3 to 8.7 in three |
| The fix, with all links healed together | 4.9 to 7.2 in five |

Six CUBIC connections at this loss deliver about 1 MB/s, so the bytes alone take about 7 s.

**Cost.** A change fetches the differences since the earlier target, about 6% of the payload in between, and any untracked chunk that has changed. There are at most five in a transfer.
While a sixth of the peers vote but lack the target of a long download, all peers take transient checkpoints, as any faulty replica can make them.
Faulty peers that claim to hold the target can prevent a change, which leaves the download with the correct holders.

**Tests.** Those in `late_peers_test.go`. `TestPeersThatReconnectDuringADownloadServeIt` fails without the fix, and also if responses in transit are dropped.
It and `TestPeersThatReconnectLateServeALongTransferToo` had links without loss, on which the download ends 1.4 s after its start, so that only a wait could let a late peer serve it. Both now have lossy links.

**Independent check.** 14 runs on real processes took 5.4 to 8.2 s, and three with peers 2 to 4 s late took 7.7 to 8.9 s. The review found [R690](r690-late-peers-restart-a-download.md), [R691](r691-unknown-size-of-the-gap.md) and [R692](r692-few-lossy-connections.md).
Both changed tests fail if the target never moves. Their forms without loss fail now, but their transfers take 2.6 s in place of 3.0 and 3.8 s, so they demanded a slower rejoin. The first test's load had also been lowered, and is restored.
The second has stricter assertions, but tracked chunks and a load of its own. With untracked chunks that all change, late peers may serve nothing, which R690 accepts.
