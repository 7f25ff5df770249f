# Who checks client signatures

**Problem.** With one instruction per request, signature checks were 68% of a replica's CPU time.

| Option | Checks per request at n = 31 | Extra cost | State |
|---|---|---|---|
| Every replica | 31 | none | `verify_all_batches = true` |
| n − quorum + f + 1 replicas, chosen by the batch digest | 21, and the leader and origin if not among them | none | default |
| f+1 replicas that sign attestations | 11 | 11 signatures per batch, checked by everyone; a fallback whenever one is slow | not built |
| 14 replicas, with a PREPARE certificate of 28 votes | 14 | a second kind of certificate, a fallback when four are down, and waiting for the 28th fastest | not built |

## Why no forged request commits

Call a replica a verifier of a batch if `IsVerifier` holds for it and the batch digest. There are
n − q + f + 1 of them, where q is the quorum.

1. A correct verifier prepares a block only after it has checked every signature of the batches that it is a
   verifier of. The digest covers the signatures, so it checked the bytes that will be executed.
2. A PREPARE also covers the block's ancestors in that view, which the replica prepared earlier or knows to be
   committed. Ancestors from earlier views lie under the anchor's prepare certificate.
3. A prepare certificate has q signers, so at most n − q replicas are not among them, and at least f+1
   verifiers are. One of these is correct.
4. A block commits only under a prepare certificate for it or a descendant.

The origin chooses the digest and hence the verifiers, which does not matter: the count holds for every choice.
A correct leader checks everything that it proposes, so a forged request cannot make it fail either.
`TestEveryQuorumIncludesACorrectVerifier` checks the count, and the simulator checks that no request with a
wrong signature is ever executed while liars forge them.

## Tried for the cost of one check

Decompressing R is 4.2 of the 10 µs. A request could carry R's x coordinate as a hint, which takes 0.22 µs to
check, but only filippo.io/edwards25519 accepts coordinates, and its multi-scalar multiplication is slower:
8.6 µs a term against curve25519-voi's 5.7 in groups of 64. The net gain of 11% of the check is not worth
32 bytes a request.

## Measured gain

The K=1 peak of 31 replicas on tmpfs with GOMAXPROCS=2: 45,011, 50,059 and 46,548/s with the subset, against 38,676, 40,508
and 33,217/s with `verify_all_batches`; the last ran later on a contended host. The two adjacent pairs gain 16 and 24%.
Removing 10 of 31 checks from 68% of the CPU time predicts 28%.
