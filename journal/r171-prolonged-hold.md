# Open: a faulty origin can prolong the hold on a member's requests

**Found by** an independent test of the [fix for full links](r7-duplicates-on-full-links.md), which caused it. In a unit test, a run of four requests was held for 20 s in place of 5.
It was not shown on real processes.

**Cause.** A congested origin holds a run while an unordered batch carries any of its requests, and the 5 s count for each request. A faulty origin that a client has used
can send one batch that no leader can order every 5 s, each with another of that client's pending requests. The member's later requests wait behind the run at that origin.
Nothing is lost. The hold ends at most 15 s after that origin's last congestion, and an origin without congestion admits the run at once.

| Option, none of them built | Obstacle |
|---|---|
| 5 s of holds for each client key, then 5 s without | Copies would pass for half of a real congestion |
| Distrust an origin whose batch stays unordered | It can supersede the batch just before, and every batch stays unordered in a split |
| Hold only for a batch that f+1 voters acknowledge | On full links, the acknowledgments are what is late |

**Test.** `TestFaultyOriginCannotProlongAHoldWithOtherRequestsOfTheRun`, an expected failure.
