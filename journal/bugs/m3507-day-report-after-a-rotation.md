# M3507: one key rotation made a saved day report unprovable

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a signer's rotation, `day verify` asked for a new report. From 35 business days on, a new report has no turnover.
- **Cause.** The new report signs the hash of the turnover, but nothing could use it to prove the saved one.
- **Fix.** `day verify --newer` takes the new report, as `receipt verify` does, and accepts the saved one if both have the same digest.
- **Test.** `TestNewerReportProvesTheTurnoverOfASavedOneAfterARotation`, which also refuses a forged turnover under the retired keys.
