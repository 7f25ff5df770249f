# Congested origins dropped a request that had not executed

**Found by** an independent test of the [fix for full links](r7-duplicates-on-full-links.md), which caused it. In the simulator, a copy of a request of 78 KB
was ordered before its predecessor. Congested origins then dropped the original and the resends ten times, and it was saved after 5.5 s. Any replica that has seen a request can order it early.

**Cause.** An origin dropped the copies of every committed request. One that is ordered early has no effect, and must be ordered again.
Small requests hid that: the client signs them again as one run with the predecessor, and a run is dropped only whole.

**Fix.** The reply "out of order" ends the request's entry in the index. The same case takes 0.13 s. No other reply asks for a second ordering.

**Cost.** Further copies of that request are all sent. A copy that arrives between the commit and the execution is still dropped, which costs one client timeout.

**Test.** `TestCongestedOriginsAdmitARequestThatWasOrderedEarly`, which also requires that the copy of an executed request is dropped. It was not shown on real processes.
