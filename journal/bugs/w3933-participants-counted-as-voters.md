# W3933: the Node.js verifier counted participants as voters (fixed)

- **Found by** an independent test of the clients, on real processes. v0.5.0 has it too.
- **Symptom.** With four voters and two participants in `cluster.toml`, `examples/node/receipt.mjs` printed `Valid` for an altered receipt that only the two participants had signed.
  It refused every genuine receipt with three participants, and with one participant after any change of the epoch, such as the upgrade. `viewsync receipt verify` was right in each case.
- **Cause.** It took every `replica_key` of the file as a voter's, and a `[[participants]]` table has that key too. Its tests had no participant.
- **Fix.** It reads only the `[[replicas]]` tables, as the format specifies.
- **Test.** The cluster file of every test of that verifier in `internal/payments/receipt`, such as `TestBothVerifiersAcceptOnlyFinalResults`, now has participants.
- **Independent check.** With three participants, before and after the upgrade from v0.5.0, both verifiers accepted genuine receipts. They refused altered ones that two or three participants, a voter and a participant,
  or one voter twice had signed. Two voters' keys passed, as a control. The format's description agrees with them.
