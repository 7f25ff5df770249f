# A revoked token paid at an idle or starting gateway

Found by an independent check of the [exchange of revocations](x4-revoked-tokens.md). A token paid at a second gateway 5 s after its revocation at the first.

| Trigger | Cause | Fix |
|---|---|---|
| Neither gateway had had a call since its start | Gateways find each other only through a claim | A gateway requests a payer whenever its set of revocations grows, which includes reading it at a start |
| The second was down, and got the call as it started | The token was checked before the first probe | The token is checked again once a payer has been found. The answer is 401, or 504 if an earlier payer may have executed the call |

A gateway that has any revocation now claims the session at its start unless it reaches a payer.

`TestRevocationReachesAGatewayWhileNoneIsPaying` and `TestCallThatWaitsForThePayerEndsWithARevocationThere` fail without the fix.

**Independent check.** The original case passes. Reads still passed at [an idle gateway after a partition](x140-idle-gateway-misses-revocations.md), at [a starting one](x141-starting-gateway-answers-a-revoked-token.md)
and from [a socket's buffer](x142-revoked-read-drains-the-socket.md). All three are fixed.
