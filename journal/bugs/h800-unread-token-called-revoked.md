# H800: a 504 called a valid token revoked

- **Found by** the independent checks of the fixes for [H720](h720-stalled-token-files.md) and [H780](h780-reset-of-a-valid-read.md).
- **Symptom.** A standby's reads of the token files stalled, and the paying gateway was killed during a forwarded payment. The 504 said that the caller's token had been revoked. Without the stall, the payment settled.
- **Cause.** Two messages assumed that only a revocation can fail the token check that follows an unanswered attempt.
- **Fix.** Both use one error, which says that the token has ended or could not be checked. The original case now gets that text, with the same status and code. There is no cost.
- **Test.** `TestFailedTokenCheckAfterAnAttemptDeniesNoEffect` covers an unanswered attempt. The message after the end of a paying session was checked only on real processes.
- **Independent check.** The test fails without the fix. On real processes, the payer was killed or paused under eight callers of a standby, whose token files stalled or whose token was revoked.
  All 32 interrupted calls got 504 with the new text, and five of them had settled. No call that got 401 had paid. With a paused payer alone, every payment settled.
