# X625: a revoked token paid while its gateway's syncs stalled

- **Found by** an independent test of the gateway.
- **Symptom.** With syncs of 15 s, the second of two revoked tokens settled 20 of 20 payments through a standby 8 s after its revocation.
- **Cause.** The reload of the tokens also recorded the first revocation in `data/access/revoked/`, and no file was read until those syncs ended.
- **Fix.** Another goroutine records the revocations, outside the lock of the reload. [X624](x624-revoked-token-after-a-pause.md) bounds the age of the loaded tokens.
- **Cost.** A stopping gateway waits until it has recorded every revocation that it knows.
- **Test.** `TestReloadWritesNoRevocationAndAStopRecordsIt`.
- **Independent check.** A payer with syncs of 6 s refused both revoked tokens and kept paying its standby's calls. After SIGTERM, the standby took over with no call slower than 0.2 s.
