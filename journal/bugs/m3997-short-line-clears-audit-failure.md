# M3997: a short line clears `audit_log_failing` while a batch still cannot be logged

Open. **Found by** an independent test, and repeated on real processes with the audit log on a volume of 8 KiB.

- **Symptom.** Each batch of 2,000 payments gets 504, whose message names the audit log. The status shows `audit_log_failing` for about a second, and then no problem. A single payment settles. With 9 MiB the batches settle.
- **Cause.** Any successful write ends the problem, and the log writes a short `resume` line each second after a failure. That line fits into space that the batch's line does not.
- **Effect.** Nothing is signed without its line. The state lasts until the volume has space, or none for short lines either.
- **Why it is open.** A fix must learn whether the failed size would fit. Free space as `statfs` reports it ignores quotas, and a trial allocation takes the last space from a replica on the same volume.
  Keeping the problem until an equally large write succeeds would keep a standby unready for ever. None of these was implemented.
- **Test.** `TestFailureLastsWhileTheFailedEntryDoesNotFit` is an expected failure.
