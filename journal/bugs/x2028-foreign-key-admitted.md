# X2028: a faulty voter had another firm's public key admitted

- **Found by** a review of the design of participants.
- **Symptom.** A voter proposed a participant whose gateway key was the public key of another applicant, and the others approved by ID. No key is admitted twice, so that firm had to make new keys.
- **Cause.** Only the proposer's command verified the key proofs of participants. The proposal did not carry them.
- **Fix.** From protocol version 6 it does, and the state holds them while it is open. The ledger verifies them when a quorum has approved, and the proposal fails if one is invalid.
  Proposals with different proofs are not equal, so a copy with invalid proofs cannot absorb the approvals of the valid one.
- **Rejected.** Verifying at the proposal lets each faulty voter cause 1,500 checks in a block, or limits a vote to the 42 applicants of one burst of tokens.
  Verifying in each approver's command needs the proofs in every review, which the commands of v0.5.0 cannot decode, and leaves the rule to each client.
- **Cost.** An open admission takes 192 more bytes of state for each applicant. Its decision pauses execution for three signature checks each, at about 20 µs a check in `BenchmarkVerify`.
  An admission that is open at the activation fails and must be proposed again, and a command of v0.5.0 can approve one but not propose it. An independent test found that missing from the upgrade guide ([M3746](m3746-upgrade-guide-omits-admissions.md)). The rules of version 5 keep the bug.
- **Tests.** `TestFaultyVoterCannotHaveAnotherFirmsKeyAdmitted`, which was expected to fail, and those of `internal/core/governance/keyproofs_test.go`.
  `TestFaultyVoterCannotHaveAnotherFirmsKeyAdmittedInVersion5` is the expected failure under version 5, whose rules cannot change.

## An independent review of the argument

It holds, because the rules of version 5 cannot change and its proposals carry no proof. The remainder had no test. `TestFaultyVoterCannotHaveAnotherFirmsKeyAdmittedUnderVersion5` is now its expected failure.
