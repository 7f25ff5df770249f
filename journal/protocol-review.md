# Reading the protocol against the code

The core had just been rewritten, and its random runs and liar scenarios passed. The question was what liars can still do.
The method was to read the protocol pages, `internal/protocol`, `internal/core` and the handshake once, and to write a test for
each suspicion before its fix. Each test below failed before its fix.

## Demonstrated and fixed

| What a liar could do | Cause | Fix | Test |
|---|---|---|---|
| Certify any checkpoint at a correct replica: one liar of four | Removing an invalid vote left a hole among its signer's last four, so a repeated vote was stored and counted twice. A locally built certificate never passes the check for distinct signers | Every batch check of collected statements refuses a repeated signer | `TestRepeatedCheckpointVoteCountsOnce` |
| Exhaust every replica's memory: 42 kB per refused rotation, 50 a second | The verifier cached tables for the new keys in a request | `Check.IsKeyUnlisted` | `TestRefusedRotationsRetainNoMemory` |
| Veto its own suspension or removal | Equal proposals merged into the first, which its proposer could withdraw or let expire | A second proposer makes it shared, and merges only into one with half the requested lifetime left | `TestProposingFirstGivesNoVeto` |
| Censor for 36.5 s with 80 epoch changes, which ten liars may decide alone | Each epoch restarted the deadlines under the same leader | The wait is inherited: 0.7 s with a change every 400 ms, 1.3 s with one every 90 ms | `TestEpochChangesDoNotRestartTheDeadlineOfACensor` |
| As leader, stall correct lanes beyond its view: 55 of 60 requests unsaved after 1.5 s | Its relayed batches evicted others before their check, and an origin resends one batch per 250 ms | Origin signatures are checked first | `TestForgedBatchesFromALeaderEvictNothing` |
| With a leaked key, keep the member from ever voting after the key was replaced | Peers kept an unverified maximal counter, and the owner accepted counters of any past key | Counters end with their key | `TestCounterOfAReplacedKeyHasNoEffect` |
| With a leaked key, end the member's lane for good | It ordered incarnation 2⁶⁴−1 | A block raises an incarnation by at most 2³² | `TestReplacedKeyCannotHaveUsedUpTheIncarnations` |
| As two origins, get a correct relay's batches left unread | Receivers charged the relay for duplicates by weight, while it limits itself by size, up to 30 times less | No charge | `TestDuplicatesThroughARelayDoNotUseItsBudget` |
| As leader, have fetches planned for batches of 4 GiB | Only the sum of the weights was bounded | Size ≤ weight ≤ the batch limit | `TestFalseBatchSizeIsNotFetched` |
| Append arbitrary headers to a response that reaches block 1 | Every header of sequence 0 has the zero hash | Refused | `TestHeadersBelowGenesisAreRefused` |

The first test stops at the false certificate. By the code, the replica would then fetch and install that state.
The random runs missed all ten, because each needs an exact sequence of valid-looking messages.

Rejected options:

- Starting each epoch in the next view ends the censoring too, but gives liars 80 free leader changes.
- Extending a proposal's lifetime at each merge would let a liar keep others' approvals alive.
- An allowance of duplicates for each relay and origin would bound nothing: a batch of another epoch is already free.
- Putting the incarnation step into `Position.Follows` would change the rules by which version 1 history is replayed.

## Second reading

A second reading began with the ten suspicions that the first had left. It added state transfer, backfill, governance, the client's
session, queries, the ledger's fence and days, the outbox rebuild, and the changes made meanwhile. Each test failed before its fix.

| What a liar could do | Cause | Fix | Test |
|---|---|---|---|
| As a relay, have any correct origin quarantined everywhere | Signed runs, then new, hashed an omitted signature like one of zeros. The altered batch kept its origin's signature and was invalid | The hash covers the flag | `TestOriginSignatureCoversTheEndsOfRuns` |
| Replace a reviewed proposal by another with its ID, and collect the approvals | The ID had 64 bits, so a collision takes about 2³² hashes. The test sets the digests; no collision was computed | The ID is the whole digest | `TestApprovalDoesNotCountForAProposalWithTheSameDigestPrefix` |
| With a second liar, start signature checks without limit: 50,796 at once, where an origin gets 3,620 | A forwarded batch was charged to its origin, so the forwarder was still read. Each check has its own goroutine | A budget for each forwarder and origin | `TestForwardedBatchesThatAreNeverOrderedCauseBoundedSignatureChecks` |
| Replay old batches to a stale replica, so that it left their correct origin unread | The same | The same, and no charge to the origin while behind | `TestBatchesReplayedToAStaleReplicaNeitherThrottleNorKeepEvictingTheirOrigin` |
| As 20 client keys, add 49 MB to every capture and 28 MB to every transfer | Each key cached 2 MiB of replies that it never acknowledged | 256 KiB a key, and 4 MiB more for all | `TestUnacknowledgedRepliesOfManyKeysAddLittleToTheState` |
| After its removal, read every new payment until the next epoch | It stayed a peer, and peers are served | It gets blocks of its own epochs only | `TestRetiredMemberReadsNothingAfterItsLastEpoch` |
| Hold an outbox rebuild for 9 s a block | A single source was kept while it answered | A turn of a minute, doubled after each failed proof | `TestSourceOfSlowUselessPagesDoesNotKeepTheDownload` |
| By answering selectively before a rotation, make a session resend a request that every origin refuses | A request that was saved behind an unanswered one kept the retired key | All get the new key | `TestRequestSavedBehindAnUnansweredOneIsResentWithTheNewKey` |
| Keep a joiner from its proofs | False claims of a later epoch used the budget for sending | Two budgets | `TestFalseClaimsOfALaterEpochKeepNoProofFromAnUnknownKey` |
| Make the leader check any number of clock readings, or a recovery request 1,024 times | A basis can rise without end in an old view; reports could repeat a signer | One reading a proposal; ascending signers | `TestLeaderChecksOneClockReadingOfAVoterPerProposal`, `TestOverdueHoldsOneRecoveryRequestPerMember` |

With 31 correct replicas on one machine, the forwarding budget dropped nothing: 5 s each at the peak with K=100 and K=1, and through one
origin at 18,000/s, with 3,365 relay requests received in all.

Rejected options:

- Leaving a forwarder unread: a faulty origin can make a correct relay forward what is never ordered.
- A counter as the proposal ID needs new state. One from the block's sequence lets a leader take the ID of another's proposal first.
- A lower fixed limit on cached replies would cost large windows their outcomes with no liar present. Evicting from the largest
  cache would let one key drop another's replies.
- Changing the rebuild's source after each page: every download would then include a liar's page, and none would pass its proof.

## Left as they are

| Suspicion | Verdict |
|---|---|
| Useless traffic has only the transport's limits | True, and not promised. It runs on the sender's own goroutines, and a liar can fill a link without any key |
| An origin resends one batch per 250 ms | The origin also reports its own lane, and the leader then fetches 1 MiB a tick from it. No way to empty a correct lane everywhere was found |
| Epoch changes can lengthen a commit gap | True, and part of the documented bound |
| Observers and a removed member are sources of fetches | True. The bounds count them among the f, and both exist only by a vote |
| Any member can cause empty blocks by recovery requests | True. A voter can do as much with empty batches, and the block interval bounds both |
| `Safe to restart` counts claims | True, and not promised. Counting votes in certificates would not help, since a liar can vote until the restart |

Found by reading only:

- Lying relays and a lying leader could hold a busy origin to one batch per resend: false reports made it prefer those relays, and nobody
  fetched, so it never learned which one failed. It now ranks the relay of a resent batch last (`TestRelayOfAResentBatchIsUsedLast`).
  The fault model lists what remains. The whole attack was never run.
- Ten members' queries can occupy the two workers that a replica has for other members, which delays receipts and rebuilds.
- A joiner need not prove its client keys. It could list the hash of its replica key, which makes `suspend` invalid for it; `remove` and `keys` still work.

Neither reading found a way to fork the chain through views, epoch proofs or recovery, or a field that causes a panic. 12 million mutated transfers
decoded alike on the ledger's fast path and the full one.
