# W1790: a link shows one block of the counterparty

The result of a payment between two participants has a link for each. The payer therefore learns the last earlier block in which the payee paid or was paid, and the payee learns the same of the payer.
Neither learns a party, an amount or a count. A member with a replica sees everything anyway. `TestPayerLearnsNoOtherBlockOfItsPayee` is marked as expected to fail.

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
