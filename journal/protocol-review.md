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

## Found by reading, neither demonstrated nor fixed

- **Useless traffic has only the transport's limits**, 256 and 512 MiB/s per peer for batches and responses. A budget for
  bytes that change nothing would be the general rule.
- **Valid signatures cost the leader CPU.** A clock reading with a rising basis bypasses its interval, up to 10,000 a second.
  One `Overdue` can repeat a recovery request 1,024 times before the first is accepted.
- **A liar can replay old batches to a stale replica.** They are charged to their correct origins and evict live batches,
  which must then be fetched. The simulator does not model unread connections, so it cannot time this.
- **An origin resends one batch per 250 ms.** Whatever else removes a lane from every replica will be as slow to heal.
- **Epoch changes can still lengthen a commit gap.** One that is prepared in the first liar's view and commits after the last
  one's returns the lead to the first. Changes less than 125 ms apart keep any report from being made, for up to 10 s.
- **A removed member stays a peer until the next epoch**, however long that takes, and can read new blocks.
- **The fetch scheduler tolerates f slow peers**, but observers and that removed member are sources too.
- **Any member can cause empty blocks** without end, by recovery requests.
- **`Safe to restart` counts claims**, which liars can make. Nothing checks that a claimant's votes are in certificates.
- **Callers with unknown keys share one budget for proofs**, of which a false claim of a later epoch takes 1 MiB of 8 per second.
  That can delay a joiner.

Reading found no way to fork the chain through views, epoch proofs or recovery, and no field that causes a panic.
