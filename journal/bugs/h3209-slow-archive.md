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

## A statement of an offline day needed later archive files

- **Cause.** Links lead only backwards, so the way to a day passed every later block with one of the participant's payments.
- **Fix.** If a page of the way back takes 2 s and no bytes arrive, the reader also searches its own range from the end, 32 blocks at a time, until it finds a link. A replica answers a range of that length from its blocks alone.
  The request and the answer are the existing ones, so f+1 replicas confirm each step as any other page. The first of the two ways to succeed ends the other.
- **Rejected.** Reading the whole day forwards would cost a sparse participant all blocks of the day, not only those after its last payment. Keeping the last link of each day in the ledger is a new encoding, and does nothing for earlier days.
- **Tests.** `TestParticipantReadsEarlierBlocksWhileALaterOneIsOffline` was the expected failure, and `TestSearchOfASlowArchiveContinuesAfterATimeout` is new. The reproduction on real processes passes.
  `TestSearchForAParticipantsEarlierBlockEndsInTime` required a refusal for two blocks, which now have an answer. It asks for 10 and for 40, with the same time limit.
- **Cost.** Such a statement takes 2 s more, and f+1 replicas read the blocks after the participant's last payment of that day. With a slow archive or replicas of v0.5.0, the steps shrink to as little as one block.
- **Independent check.** On real processes, six days were read at once with three choices of offline files, while one voter of four omitted payments from its pages and digests. Each statement equalled the one with all files online, or got 503.
  A slow link showed H3981.
