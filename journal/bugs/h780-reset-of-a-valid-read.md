# H780: slow reads of the token files reset the answers of a valid token

- **Found by** an independent check of the fix for [H720](h720-stalled-token-files.md), which caused it.
- **Symptom.** With opens of `gateway.token` delayed by 1.1 s, a caller with a small receive window got a connection reset for 3 of 3 stream pages of 21 KB. Without the delay it got all three.
- **Cause.** The last check of a read's token had a cancelled context. If a reload was due, it failed at once, and a socket with unsent data was reset as after a revocation.
- **Fix.** That check waits for the reload like any other, at most 3 s. It runs only if data is unsent, so a 503 still arrives by the call's timeout. On real processes the three pages now arrive whole.
- **Test.** `TestLastCheckOfAReadWaitsForTheTokenFiles`, which also requires the reset for a revoked token.
- **Independent check.** The test fails without the fix, and the original case passes. Under the same delay, two valid answers that were left unread for 6 s arrived whole, and the stream of a token that was revoked meanwhile was reset.
- **Limit.** If that wait expires, the gateway cannot tell a valid token from a revoked one, so it ends the read. [The manual](../../docs/operating/tokens.md) now says so.
