# R21: a needed voter alone could not report a late batch

**Found by** a review of a discarded branch, which had corrected it in passing.

**How it showed.** The leader kept proposing batches that this voter lacked.

**Cause.** Awaiting a lane needed f+1 reports, and absent voters make none.

**Fix.** Absent voters count as reports.

**Cost.** With f voters absent, one late batch adds a round trip to its lane. [R7](r7-duplicates-on-full-links.md) has the attempts.

**Tests.** `TestAbsentVotersCountAsReportsOfALateBatchBesideAVoterThatKeepsReporting`. [R3304](r3304-slow-needed-voter.md) later removed that cost.
