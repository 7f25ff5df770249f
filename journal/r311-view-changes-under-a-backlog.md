# Open: views keep changing while a very long backlog drains on thin links

**Found by** a measurement of the fix of [R270](r270-collapse-after-a-long-split.md) with a split of 120 s in place of 40. It was not run on real processes.

**How it showed.** Of four simulated runs, two drained the backlog in 74 and 81 s, one took 152 s, and one had not after 300 s and 200 view changes. Requests were saved throughout, at about the rate of the load or below.

**Cause**, as far as it is known. Copies do not explain it: origins admitted about 1.25 times what was saved. Once views begin to change, lane requests become about four times as frequent, and some voters lag by many seconds.
Each new leader inherits expired obligations, and is replaced at the end of its turn, which is 2.4 s even in an extended view.

**Attempt.** Refusing an idle session's first submission too drained four of four runs, one with 22 view changes. That is too few to show a difference, and it can starve a session. No change to the view timeouts was tried.

**Test.** `TestBacklogOfATwoMinuteSplitDrainsWithinTwoMinutes`, an expected failure.
