# W1790: a link shows one block of the counterparty

The result of a payment between two participants has a link for each. The payer therefore learns the last earlier block in which the payee paid or was paid, and the payee learns the same of the payer.
Neither learns a party, an amount or a count. A member with a replica sees everything anyway. Protocol version 6 [fixes this](#the-fix), against the argument below.

## Why no encoding of the link can hide it

1. A replica finds the payee's previous block from the stored block alone, since that must work on archives and after a state transfer.
2. A block may hold nothing but the payer's request. The payer then knows its instruction, and gets its result byte for byte, because the result chain and the receipt cover those bytes.
3. The payer can therefore run any function that the replica runs, unless that function takes a secret.
4. Execution is deterministic and the replicas share no secret. One that is derived from the history is known to the participants of a cluster whose history is still theirs.

So the leak follows from keeping the index in the results. It is not a property of every design.

| Option | Why it was not built |
|---|---|
| Encrypt the distance under a key of all replicas | It needs a key agreement among the replicas, a handover to each new one, and that key in every archive's reader |
| An index of each participant's blocks outside the results | Snapshots, backfill and archives would each have to carry and prove it, or a replica would scan the whole history after a lost disk |
| Round the distance | A replica would read every block of the interval for each link, and the payer would still learn the interval |

## The fix

Step 4 was wrong. The replicas do share a secret: every request of a member with a replica has a signature that each replica stores, and that no participant can read or compute. Version 6 hashes the first
such signature into the ledger's state, so it needs no key agreement, and a state transfer hands it over. The distance of each later link is masked with a hash of that secret, the block and the participant.
Only replicas ever read a distance, so gateways of v0.5.0 need no change.

All links of one block to one participant are equal. Before, the second had the distance 0, which would have shown the mask. A replica whose log is ahead of its state may not have the secret yet,
so it does not cache the links of such blocks.

A link takes 9 bytes in place of 3 to 5, and one SHA-256 block for each participant and block. Links stay open up to the block of that first signature, and a member with a replica can disclose the secret, as it can the whole history.

Tests: `TestPayerLearnsNoOtherBlockOfItsPayee`, which was marked as expected to fail and now runs under version 6, and `TestLinksOfABlockBeyondTheStateAreNotCached`.
