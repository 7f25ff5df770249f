# X3505: `setup fingerprint` hid members that the assembler had added

- **Found by** an independent test of the operator's tools.
- **Symptom.** With a `[[participants]]` table in `cluster.toml`, the output differed only in its hashes. The unlisted firm could open accounts, and the cluster could never admit a replica.
- **Cause.** The command printed only replicas and the application's parameters, although the fingerprint covers more.
- **Fix.** It lists the participants, says what they imply, and prints the format, protocol and checkpoint parameters.
- **Test.** `TestFingerprintShowsEveryMemberAndParameterThatItCovers`.
