# R3301: a member's readers filled its link with copies of one page

- **Found by** independent tests of the limits and of participants.
- **Symptom.** After a cut, a member's streams saturated its link, and the cluster saved 60% of its load while it needed that member. One large block stopped a participant on 5 Mbit/s for minutes.
- **Cause.** A query asked one more replica every 400 ms, however much had arrived. Each copy slowed the others.
- **Fix.** An attempt is slow after 400 ms without progress. With progress it gets 2 s, and each further copy twice as long, up to 8 s. The client counts the bytes of responses on the connection, because one part of a response has 128 KiB.
  Progress can be feigned, so a replica that has deferred a hedge and then fails or is overtaken defers none for 10 minutes.
- **Rejected.** A delay that follows the duration of earlier downloads can be inflated by a faulty replica with valid but slow pages. A message that cancels a query needs a new wire version, and would not help a participant, whose responses are queued whole.
- **Tests.** `TestPageThatArrivesSlowlyIsRarelyRequestedAgain`: 1.5 MB at 10 Mbit/s took 11 copies, and now takes one. `TestReplicaThatSendsEndlessBytesOrNoneDelaysFewReads` bounds the cost of feigned progress.
- **A regression of the first fix.** An independent check showed that padding counted as progress for every query, even for a digest: three voters of ten made 29 of 40 instant payments expire, and the member's own replica was never demoted.
  Now only pages from other members' replicas defer a hedge, a page that is too small for its time demotes its sender, and the wait for a digest counts against nobody (`TestPaddingOfFaultyReplicasDelaysFewReads`).
- **The participant's case needed a second fix.** Its script still failed in 3 of 4 runs. A trace showed the stream, the sweep and the index each downloading the same page, and abandoning it at their own timeouts of 4 and 10 s while the replica kept sending.
  A participant's readers now wait for a running fetch that includes their first block, and a download outlives its caller. The script then took 7 to 13 s in five runs, with 5 to 9 MB in place of 32 to 58 MB (`TestReadersOfAParticipantShareADownloadThatOutlastsTheirTimeouts`).
- **A mistake in that fix.** Readers at first waited for any fetch that included their block. An independent check showed that one request for offline history then made every instant payment expire.
  They now wait for a fetch of other blocks only while its page arrives (`TestFailingReadOfOldBlocksDelaysNoOtherReaderOfAParticipant`).
- **Cost.** A faulty replica can delay the read of a large page by 2 s in place of 0.4 s. On a thin link, it can also overtake correct senders with a denial, so that they lose their extra time. A page that takes over 2 s is still downloaded twice.
