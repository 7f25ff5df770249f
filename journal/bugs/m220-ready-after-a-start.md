# M220: a gateway that could not pay was ready for 5 s after its start

- **Found by** an independent test of the operator's tools.
- **Symptom.** With no replica running, a separate gateway's admin `/readyz` succeeded for 5 s, so a script that waited for it went on at once.
- **Cause.** The path reported only critical problems, which appear after a delay.
- **Fix.** It also fails until the replicas have confirmed the outbox once, unless the gateway forwards to a paying one.
- **Rejected.** Requiring that of a standby too would undo [M60](m60-rebuilding-standby-stays-unready.md): it can pay through its peer.
- **Limit.** A replica's `/readyz` still shows its embedded gateway's problems only after the delay.
- **Test.** `TestStartingGatewayIsNotReadyBeforeItHasCaughtUp`.
