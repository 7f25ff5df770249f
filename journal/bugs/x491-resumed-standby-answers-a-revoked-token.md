# X491: a resumed standby answered a revoked token

- **Found by** a review of [the fix for payments](x211-paused-standby-pays-with-a-revoked-token.md), which left out reads.
- **Symptom.** A token was revoked at the payer while the standby was paused. A lookup that reached the standby 2 s later was answered once it resumed, in 8 of 8 attempts. With the fix, all 8 got 401.
- **Cause.** A standby answers reads by itself, and they overtook its next probe.
- **Fix.** If the latest answered probe began over 0.9 s ago, reads, returns, repeats and open streams wait for the next one. Its start counts, so a probe that spans the pause does not.
- **Cost.** Those calls wait for a probe after a pause, and at times while probes take over 375 ms.
- **Limit.** If that probe fails, or the paused gateway was the payer, it has no payer to ask. Like a gateway behind a partition, it learns of the revocation when the two next reach each other, which is what [the docs](../../docs/operating/tokens.md#files) promise.
  Refusing every token until then would stop a member whose other gateway is down.
- **Test.** `TestResumedStandbyWaitsForItsNextProbe` fails without the wait.

**Independent check.** A resumed standby gave 401 for a lookup, a stream, a page, a statement, a receipt and the business day. Beside a paused payer, its reads of a known payment took at most 6 ms.
