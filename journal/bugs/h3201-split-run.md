# H3201: one client made correct replicas sign invalid batches

- **Found by** independent tests of the core and of Byzantine voters, on real processes.
- **Symptom.** A client sent one run in two frames. Correct origins signed batches with an unsigned request, their peers quarantined them, and the cluster stayed halted after the client had gone.
  Beside a lying leader such a batch was certified, and every audit ended at it.
- **Cause.** The frontend verified the concatenation of a member's frames, and the expiry of idle streams later removed single frames. The origin trusted what was left.
- **Fix.** The decoder refuses a `Submit` whose last request has no signature, so each frame is valid or invalid by itself, and the frontend removes only whole frames. Every released client signs each frame alone.
  The origin also drops a run that its own epoch would refuse, and stops the replica rather than sign a batch whose runs are not whole.
- **Rejected.** Verifying the signatures again at the seal would also find the head of one run that is joined to another run of the same key, but it doubles the origin's signature checks. The decoder excludes that case.
- **Histories that have such a block.** The cluster executed the request, so the audit now continues, and offline exports and statements work. `verify` lists the batches after it has checked everything else, and exits with 1.
  It cannot tell this bug from a forgery by more than f voters, so it does not pass.
- **Tests.** `TestRunThatSpansTwoSubmitsClosesItsConnection`, `TestClientThatSplitsRepeatsAndTruncatesRunsCausesNoInvalidBatch` and `TestOriginDropsARunThatLacksItsLastRequest` failed without the fix.
  `TestAuditChecksTheBlocksAfterACertifiedRequestWithoutASignature` covers the audit.
- **Cost.** Two more passes over each run's keys and weights. A replica of v0.5.0 keeps the bug until it is upgraded.
