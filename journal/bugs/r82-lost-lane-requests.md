# Lost lane requests suspended all lane fetches for 4.5 s

**Found by** an independent test of the [fix for full links](r7-duplicates-on-full-links.md), which caused it. In simulator seed 8003893, one of 4,095, a correct leader was
suspected 1.7 s after message loss had ended.

**Cause.** Unanswered requests raise the queue allowance, and the allowance extended the time after which they count as lost. With f+1 of them, that timeout grew twice as fast
as they aged, up to the cap.

**Fix.** The allowance extends the timeout only while late batches keep arriving, which they do on a full link and not on an idle one. A response that arrives after the timeout is still a sample.

**Failed attempt.** Extending the timeout only by delays that had been measured halved the throughput beside a needed slow voter: at the onset nothing has been measured, so
each peer was asked again before its first answer.

**Cost.** None measured. A faulty peer can send late batches on purpose, and so prolong the effect of a request that a correct peer has lost to 4.5 s.

**Test.** `TestLostLaneRequestsLeaveNoQueueAllowance`, which had waited 5 s and now waits one timeout. The seed passes.

**Independent check.** Reading the change found no fault, and its test passes. Nothing was run on real processes.
