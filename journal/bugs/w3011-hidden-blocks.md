# W3011: one lying voter hid payments from a participant's stream

- **Found by** an independent test of participants.
- **Symptom.** A voter answered every poll with "no new block", and delayed its refusals of digests. 196 of 200 payments never reached the stream.
- **Cause.** An unverified empty page counted as an answer, and cancelled the true page. The time of a page's digest round was charged to the page's sender, so the faulty voter got the correct ones demoted, and was always asked first.
- **Fix.** The sender of an unverified page is not asked again until f+1 replicas have sent one, so every cycle reaches a correct replica. A replica that has answered is no longer demoted for the wait for others.
- **Test.** `TestFastReplicasThatDenyNewBlocksHideNothingFromAFollower` fails without the fix. On real processes the longest delay is now 0.7 s.
- **Other reads that trust one replica.** The incoming index and the day's close take only a hint of when to work. The download of the outbox takes a hint that it verifies. The handovers of a statement and the lists of reservations have their own entries.
- **A second way.** An independent check had a voter send true pages of one block, which H3209's fix permits, so that a follower fell ever further behind. The rule now covers the sender of every page that does not complete the read (`TestReplicasThatSendPagesOfOneBlockDoNotSlowAFollower`).
