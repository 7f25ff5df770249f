# A replica without a link to the leader restarted its transfer without end

**Found by** an independent test of rejoins: 300 ms away, it chose 79 targets in 40 s and executed no block.

**Cause.** A jump of the head by more than 64 blocks was taken for the end of an outage, after which blocks arrive as they are proposed. A target below the
jump was replaced, to spare fetching the blocks between. A replica that gets no proposals sees such a jump at every certificate, so each target was
replaced before its first chunk arrived.

**Fix.** A jump replaces the target once in a transfer. A transient checkpoint that is certified while the replica waits for a target is accepted at once.
One header request now covers adjacent missing runs of any length; runs above 64 blocks took a round trip each.

**Wrong guess.** The first simulated test passed without the fix. The simulator commits 300 blocks a second, so transient checkpoints moved the head in steps of 32.

**Elsewhere.** The other reasons for a new target end by themselves: loading ends, and peers keep a pinned target up to 192 MiB of later payload. Both keep the verified chunks.

**Cost.** After a second outage during one transfer, the replica finishes the old target first. Without proposals it follows a few round trips behind and cannot vote, until the link or the leader changes.

**Tests.** `TestTransferEndsWithoutALinkToTheLeader` and `TestOneRequestCoversMissingRunsUpToAWindowOfHeldHeaders`. The original case takes 3.8 s.

**Independent check.** The original case took 3.3 s and two transfers in one run on real processes.
