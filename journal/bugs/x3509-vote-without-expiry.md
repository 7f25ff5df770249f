# X3509: a governance vote that was valid for ten years was signed

An independent test of the operator's tools edited the expiry in a vote file, as a compromised server could. Only the server applied the lifetime of 7 days.

`keys governance sign` now refuses a later expiry, by the offline machine's clock and with an hour of tolerance. That machine therefore needs a clock that is not far behind.

A bound in the ledger was rejected, because it bounds nothing: a vote has no time of signing, so the server would choose an expiry ten years ahead and submit the vote in the last week.

Test: `TestVoteIsSignedOnlyIfItExpiresWithinItsLifetime`.
