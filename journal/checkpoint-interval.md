# Checkpoint interval

**Problem.** A rejoiner replays what came after the newest certified checkpoint, so a short interval makes
rejoin fast. But a checkpoint of 3 million accounts writes 24 MB on every replica at the same block.

31 replicas on one 32-core virtual machine and one disk, one run each:

| Design | Standard load p99, ms | Peak on disk, instructions/s |
|---|---|---|
| Every 32 MiB of payload, written at once | 67 to 94 (21 on tmpfs) | 146,000 |
| Every 1,008 blocks or 256 MiB, written over a third of the interval | 25 to 34 | 297,000 to 380,000 |

The two changes were made together, but they act on different columns. At standard load both intervals come to
6 to 8 s, so the p99 gain is the pacing's. At the peak, 32 MiB meant 75% more disk traffic; the peak also gained
from the pacing of blocks.

An interval in bytes alone cannot serve both loads.

**Wrong guess: a block count is a clock.** Blocks are paced by time, so 1,008 of them took about 6 s on a quiet
machine. On a busy one the pacing slowed to 60 to 110 blocks a second or less, checkpoints came 25 to 64 s apart,
and ten restarted replicas replayed for 5.2 s where a transfer had taken 2.6 s. Rejoin was worst exactly when the
cluster was under stress.

**Chosen: the leader supplies the clock.** A checkpoint is due every 32 MiB (or 8 bytes per account, if more). A
busy leader may mark a block to defer it when the last one is under 5 s old, but never every eighth. A faulty
leader can therefore cause a tail of at most 256 MiB, or one checkpoint per 32 MiB.

## Replay or snapshot

The break-even point is 8 MiB plus a quarter of the state size, and at most three quarters of the byte
interval. The second term alone, with a 256 MiB interval, would have replayed 190 MB rather than fetch 24.

## The genesis snapshot

The first start saves the genesis state, because otherwise the first checkpoint under load writes all account IDs
on every replica. Doing the same after a disk loss was a mistake: with 30 million accounts on a busy disk it took
16 s of a 17.8 s rejoin. Such a replica now only hashes the genesis state, fetches the chunks that differ from it,
and stores the rest with its next checkpoint.

## On a quiet machine

Standard load p99 was 37.7, 24.6 and 23.7 ms, against 89.7, 63.1 and 64.2 ms for the [baseline](baseline.md), alternately.
The peak on disk wrote 117 bytes per instruction and replica.

Ten replicas at once rejoined in 1.54 and 1.67 s after a 15 s cut, and in 2.88 and 2.72 s after 15 s down. On tmpfs the
same scenario took 0.52 and 1.36 s, so the shared disk accounts for the miss, and not the length of the replay.
