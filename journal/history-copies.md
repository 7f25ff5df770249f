# Keeping enough copies of the history

**Problem.** Two simulator schedules lost a saved block on 446c0b1 with at most f faults at a time.

1. All 22 correct replicas prepared a block. Two executed it and certified a checkpoint with nine liars. The other 20 installed
   the snapshot, and their next commit dropped the prepared copy. The two then lost their disks in turn.
2. Four disks were replaced in turn, each once the previous replica voted again. Backfill ran newest first, so nobody had the
   oldest blocks in the end.

## Prepared copies

| Option | Result |
|---|---|
| Certify checkpoints with a quorum, so that f+1 correct replicas have executed them | Not built. Liars that vote but sign no checkpoint would leave a stale replica with an unbounded replay |
| Execute the prepared blocks before installing | Not built. Proving them committed needs every header from the checkpoint down, which puts the outage's length back into the rejoin time |
| Keep a prepared block until its own sequence has a committed block | Chosen. No format change: the summary already lists such blocks, and a commit record already names one by its hash |

I first thought that keeping them was enough. The 20 had never executed the block, so they had no results, and a history
response needed both. Backfill therefore also restores blocks without results, from its own prepared copies first.

## Counting

Each status claims ranges, and f claims may be false. Requiring f+1 other claims before a disk is replaced would assure one
copy. I require a quorum, which assures f+1. Liars can force a "no", as they can for a restart.

Counting up to the peers' claimed heads would let liars hide the newest ranges by claiming low heads. The count goes up to what
the replica itself had stored one to two seconds earlier.

A pruned range counts only where its archive is online. A replica leaves its own archived and pruned ranges out of its answer.
Otherwise the answer would be "no" for good once the oldest archives go offline.

## Rarest first

An empty disk has one gap, and its only trusted hash is at the top, while the rare range is at the bottom.

| Option | Result |
|---|---|
| Trust a hash on which f+1 peers agree | Not built. A rare range does not have f+1 holders |
| Verify forwards from genesis | Not built. Certificates prove the blocks, but nothing proves the results before the top |
| Fetch only headers and result hashes down to the rare range | Chosen. A link is about 200 bytes plus 64 for each batch; a block at the standard load has about 20,000 |

False claims could move the target for ever, so a descent keeps its target, and none starts while the log has four gaps.

In `TestBackfillTakesTheRarestRangeFirstAndFaster`, the configured rate and newest-first order need about 65 s to reach block 1,
by arithmetic. The order alone halves that, and the fourfold rate alone quarters it. The test requires 12 s.
