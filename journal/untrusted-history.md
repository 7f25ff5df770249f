# Reading history from untrusted replicas

## Problem

A gateway needs history for three things: completing its outbox, streaming payments and issuing
receipts. Its own replica may be down, stale or missing the blocks that a snapshot skipped, and any
other may lie. An omitted payment is the dangerous lie, because the gateway would pay it again.

## Options

| Option | Verdict |
|---|---|
| Read the own replica's store | Stops with that replica, and waits for its backfill |
| Commit certificates | They prove blocks but not results, which come after the votes |
| The same page from f+1 replicas | 11 times the bytes: 44 MB/s for one stream at the standard load |
| A page from one replica, a hash from f+1 | Chosen |

Only the last was built. It has three forms.

- **Streams** take whole blocks from one replica, check that the result chain runs through the page, and
  ask f+1 replicas for the chain's value at its end. At 31 replicas on a shared 32-core machine, a stream
  read the past at 310,000 to 360,000 payments/s and followed 40,000/s with every payment delivered. The
  load's p99 was 52, 42 and 102 ms without a stream and 46, 46 and 67 ms with one, so any cost is
  below the noise.
- **The outbox** needs one key's requests. Replicas filter them, so no chain covers the page; its end is
  deterministic, and f+1 replicas agree on its hash.
- **After pruning**, that needs f+1 firms to restore their archives for one firm's lost disk. The first
  version had this flaw. Trusting the local archive would have been simplest, but archives are copied
  between firms. The reader now takes the chain's value at the fence from f+1 replicas and follows it
  backwards through every block, from whichever single replica has them. That reads all traffic back
  to the oldest missing payment, so it starts only after 3 s without agreement.

## Slow and faulty sources

A query goes to as few replicas as it needs, the own one first and the others in rotation. After 400 ms
another is asked, and the slow one goes last for 30 s. A page is verified inside its attempt. Verifying
after choosing a page would let a liar send blocks that do not exist yet, and stall the stream while
correct replicas wait to confirm them.

Serving is budgeted per member by bytes read. The charge comes after the read and is not refunded on
cancellation, or reconnecting would reset it.

## Receipts

Signing every reply would cost each replica 17 µs a request for receipts that are rarely fetched, and
would prove a request, so a receipt would disclose its other payments. Signed Merkle roots per block
would add hashing to execution. Instead a replica signs one instruction when asked: 2 ms for a receipt
at 4 replicas. The cost is that f+1 replicas must still hold the block.

Verification rebuilds the signed bytes from the readable fields, decodes them again and requires the same
document. The standard `encoding/json` accepts repeated names and any letter case, so a receipt could
show one amount to a verifier and another to a reader; it also replaces invalid UTF-8, which would merge
distinct payment IDs. Receipts and the API use the stricter version 2 decoder.

## Do the tests notice?

| Rule removed | Failing test |
|---|---|
| f+1 lowered to f | `TestReaderAcceptsNothingThatOnlyFaultyReplicasBack` |
| The chain check inside a page | `TestReaderToleratesFaultyReplicas` |
| The chain check of the backward scan | `TestKeyReaderVerifiesPrunedHistoryFromOneArchive` |
