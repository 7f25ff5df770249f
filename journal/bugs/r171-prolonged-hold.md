# R171: a faulty origin could prolong the hold on a member's requests

**Found by** an independent test of the [fix for full links](r7-duplicates-on-full-links.md), which caused it. In a unit test, a run of four requests was held for 20 s in place of 5.
It was not shown on real processes.

**Cause.** The 5 s counted for each request, but a member's requests are offered in order, so their holds add up. A faulty origin that a client has used can put one pending
request after another in a batch that cannot be ordered yet.

**Fix.** The 5 s count for the member, until it has offered nothing for T. A request that another origin delivers refunds its time at half of an equal share of the commit rate, or at
16 KiB/s if that is faster. Holds thus continue only while they deliver.

| Refund | Simulated KB/s beside a needed slow link, six runs of 48 s |
|---|---|
| No budget, as before | 875 to 1,101 |
| At the rate of this origin's credit (removed) | 523 to 832, although the tests of R7 passed. On a full link, the credit is far above a lane's share |
| At half of an equal share | 880 to 1,101 |

**Cost.** None in those runs. A faulty origin can still deliver the requests that it has at just that rate, as a correct one on a full link does, until the other origin's congestion is over.

**Tests.** `TestFaultyOriginCannotProlongAHoldWithOtherRequestsOfTheRun`, and `TestFaultyOriginThatTricklesAMembersRequestsDelaysThemOnce`, in which the hold had lasted 12 s.

**Independent check.** Both cases of R7 pass on real processes, together with the fix of [R270](r270-collapse-after-a-long-split.md). The budget against a faulty origin was only read, and its test is as strict as before.
