# A transfer never ended if one chunk took longer than 1.5 s

**Found by** a test written for [slow connections](r5-slow-connections.md), after a lead from two independent tests of rejoins. In the link model, 46 chunks of
400 KB at 1 Mbit/s need 147 s. After 20 minutes the transfer had requested 445 MB and was not finished.

**Cause.** A request counted as lost after at most 1.5 s, and was sent again. Copies entered the link faster than it delivered them. Once the queue
exceeded 10 s, every response was discarded as too old.

**Fix.** The time after which a request counts as lost grows with the unanswered bytes, without a cap. The 10 s for a late response begin only then.
A first version used the window's own rate, which is never below 300 KB/s on a short route; 31 replicas still did not finish.

**Cost.** Requests that more than f peers really lose occupy the window for longer: 1.25 s for a full window. A reconnection still frees them at once.

**Test.** `TestLargeChunksOnAThinLinkAreFetchedAboutOnce`: within 25% of the link's time from 0.24 Mbit/s up.

**Independent check.** Reading the change found no fault, and its test passes. Nothing was run on real processes.
