# H3209: a read from a slow archive never ended

- **Found by** independent tests of durability, of participants and of the operator's tools.
- **Symptom.** With an archive that responded in 100 ms, an outbox was never rebuilt and a participant's stream never began. A participant's statement of an earlier day timed out in every run.
- **Cause.** A page had up to 128 blocks whatever they took to read, and each attempt asked for the same page again. The statement put the whole way back from the newest block under the timeout of one page.
- **Fix.** A replica ends a page after 250 ms if the request allows that. A participant then asks for the digest of as many blocks as the page has. Both use fields that v0.5.0 ignores, so its readers get whole pages as before.
  A participant's reader keeps 8 MiB of verified pages, so the way forward needs no second download. A statement's timeout starts again after each page of the way back.
- **Rejected.** A cache of each member's part of a block at the replicas would let a retry succeed, but only after one timeout for each page and each replica.
- **Result.** The outbox of the script is rebuilt in 8 s, the stream delivers its 128 payments in 25 s, and the statement takes 13 s, each in one run on a busy machine.
- **Tests.** `TestEveryAttemptToReadFromASlowArchiveMakesProgress` and `TestSlowArchiveGivesAShortPageOfAKeysHistory` fail without the fix. `TestParticipantDownloadsAPageOnlyOnce` covers the cache.
- **Cost.** A short page is confirmed only by upgraded replicas. While fewer than f+1 are, the reader takes the whole page of another replica.
- **What remains.** Links lead only backwards, so a participant's statement of an offline day needs every later archive file that holds one of its payments.
