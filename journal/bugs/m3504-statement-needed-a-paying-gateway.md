# M3504: `WriteStatement` failed while no gateway could pay

- **Found by** an independent test of the clients.
- **Symptom.** With a full audit volume, a plain request got the statement, and `paymentclient` retried until its context ended.
- **Cause.** It selected a gateway with `/readyz`, which needs the paying session.
- **Fix.** It reads the current business day in its place, which needs only the replicas.
- **Test.** In `TestSilentStatementIsResumedWithinTheResumeTimeout`, `/readyz` now responds with 503.
