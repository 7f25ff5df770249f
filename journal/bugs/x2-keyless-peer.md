# A standby believed a listener without a key

Found by an independent test of the clients. After the paying gateway had stopped, a program without any key listened on its loopback port. A standby
forwarded a payment to it, and reported its invented answer as settled.

## Cause

Without TLS, only the caller was authenticated. It also sent the term's credential in clear, so a listener at the advertised address could have used it
against a payer that still ran at another.

## Fix

A call has a nonce, the digest of its body, and an HMAC of both under the term's credential. The answer has an HMAC of the call's code, its status and its
body. The credential is never sent. The rule is the same with TLS, so there is one path. An answer without a valid code fails the probe, and the standby takes over.
Serving TLS and plain HTTP on one loopback port was rejected, because it needs detection of the protocol.

A payer still accepts the credential of a standby of a4ee3aa or 7ebecb2. Their answers cannot be checked, so an upgraded gateway takes over from them.
Replicas already prove their keys in the TLS handshake. A caller of the API checks its gateway only over TLS, as before.

## Cost

Each side hashes each forwarded body once. In a rolling upgrade, an upgraded gateway that is rebuilding its outbox cannot pay through an older one.

## Tests

`TestStandbyTakesOverFromAListenerWithoutTheKey` fails without the fix. `TestRelayWithoutTheKeyCanNeitherAlterNorReplayAnAnswer` and
`TestPayerAnswersAStandbyOfProtocolVersion3` cover the exchange.

**Independent check.** Gateways of a4ee3aa and 7ebecb2 forwarded to this build under faults, and it took over from them. The changed tests differ only in signatures and helpers, and are as strict.
