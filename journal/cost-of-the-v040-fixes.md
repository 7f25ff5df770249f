# What the fixes of v0.4.0 cost

Release v0.4.0 only fixed bugs, and chose a right result over speed wherever the two conflicted. These were the prices.
The notes in [bugs/](bugs/) have the options and numbers of each fix.

- On one machine, [latency is slightly higher and the peak about an eighth lower](earlier-figures.md#this-version).
- Above three times the standard load, the cluster [slows down for a rejoining replica](../docs/internals/timing.md#headroom-for-a-rejoin), and a Byzantine voter can make it do so.
- After congestion, a missing batch is [fetched later](../docs/internals/timing.md#full-links).
- A single commit of over 2.85 s, not 6, ends an [extended view](../docs/internals/timing.md#pacemaker).
- Extended timeouts can outlast a slow disk by 20 s. An overloaded replica refuses the backlog of a session that has been silent for 1 s.
- The payer reads its outbox twice for a Go client's batch, and a batch with new returns or a future date is uploaded twice. `submit` needs 1.5 to 8 times as many calls, and a tenth more time for garbage collection, to stay at about 60 MB.
- An overfilled lane can hold up to 2 MiB more while a batch is verified.
- A rejoin behind 1 Mbit/s fetches more duplicates, and took about a sixth longer in four runs.
- A leader that goes silent is replaced 0.1 s later.
- Where votes are broadcast, a follower that is catching up gets certificates from the leader instead, one hop later.
- A gateway whose reads of its token files stall answers 503 within 3 s and reports `gateway_cannot_pay`. It still pays forwarded calls.
- After three refusals of one call without a fencing token, a gateway closes that host's connections after each answer until the call passes.
- The first start after a backup was copied over `data/` reindexes up to 65,536 blocks, and all that were backfilled since the backup. Every start reads the size of each index file.
- A voter approves no promotion while its round trip to the joiner exceeds [about 1.5 s](../docs/internals/timing.md#constants).
- In a cluster that began before version 4, `submit` makes about four lookups for each XML ID that is not ASCII.
- Leaders get more time after batches were late, which causes known issue R680.
- `paymentclient` and `submit` end the retries of a batch of several rows after 20 hours, with an unknown outcome.
- Until version 4 is active, a status change reads the blocks since its first attempt.
- A firm that copies its directory between `setup keys` and `setup join`, or ran `setup keys` with an earlier release, first votes once every voter runs, or the others have ordered a block.
- A removed replica that has not seen a quorum in the new epoch stays up to hand over the proof.
- A client sends its first call twice, and again after a takeover. A status change takes two or three ordered requests.
- A gateway connects to every replica, spends about a fifth more CPU time on its outbox, and reads its published checkpoints back. A store from which it can verify nothing in 30 s raises `gateway_checkpoint_failing`.
- The first key rotation after a checkpoint was restored, or a proof was interrupted, pauses a sole gateway while it proves its outbox, and needs the member's blocks of protocol version 1 online.
- Each prune reads a snapshot and its archive files from the device.
- A replica is not ready, and a removal waits, while scarce blocks await backfill.
