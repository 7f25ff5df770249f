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

An interval in bytes alone cannot serve both loads. Blocks are paced by time, so a block count acts as a
deterministic clock: about 6 s at standard load, which leaves a tail of at most 35 MB. At the peak, blocks are few
and large, and the byte limit applies. `init` derives the block count from the cluster size and scales it up for
every 10 million accounts.

## Replay or snapshot

The first rule was three quarters of the byte interval, which with 256 MiB would replay 190 MB rather than
fetch 24. The break-even point is now 8 MiB plus a quarter of the state size.

## The genesis snapshot

The first start saves the genesis state, because otherwise the first checkpoint under load writes all account IDs
on every replica. Doing the same after a disk loss was a mistake: with 30 million accounts on a busy disk it took
16 s of a 17.8 s rejoin. Such a replica now only hashes the genesis state, fetches the chunks that differ from it,
and stores the rest with its next checkpoint.
