# X211: a paused standby paid with a revoked token

**Found by** an independent test of the clients.

**How it showed.** A token was revoked at the payer while the standby was paused. A payment that reached the standby 3 s later settled once it resumed, in 16 of 16 attempts.

**Cause.** Only probes carried [revocations](x4-revoked-tokens.md), and a forwarded call overtook the next probe.

**Fix.** Each forwarded submission has the digest of the revocations against which its caller was checked. The payer accepts it only if that is the digest of its own. The standby checks the caller again before each attempt.

**Rejected.** A limit on the age of the last probe only narrows the window, since the pause can follow that check.

**Cost.** After a revocation, payments through a standby wait for the next probes. Reads needed [a fix of their own](x491-resumed-standby-answers-a-revoked-token.md).

**Test.** `TestRevocationAtThePayerRefusesACallThatPrecedesTheNextProbe`.
