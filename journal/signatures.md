# Signature verification

**Problem.** With one payment a request, 21 of 31 replicas check each client signature. At the 16–20 µs
of curve25519-voi's batch verifier, 50,000/s would take 17–21 of 32 cores. Batches are also small
under light load, where the fixed cost of a check dominates.

## Unit costs

Measured on the shared 32-core EPYC with the library's AVX2 code:

| Operation | Cost |
|---|---|
| Decompress R | 4.2 µs |
| Point addition | 0.24 µs |
| Multiplication with a 30 KB table / building that table | 10.1 / 103 µs |
| The library's single check, without decompression | 31.5 µs |
| Double-base multiplication | 26.6 µs |

A 128-bit coefficient needs about 21 additions plus 8 for its table. With decompression and hashing, the
floor for a signature on this library is about 10 µs.

## Changes

1. **Merged key terms.** The library gives every signature a term for its key with a 253-bit scalar. A batch
   has few keys, so those terms are added as scalars first, and only the short R terms remain.
2. **Tables for single checks.** Keys are fixed by the cluster file, so [k]A uses a table, like [s]B.
3. **Groups of at most 94.** Above 190 terms the library switches to Pippenger's method, which sums the
   buckets of all 43 columns even when half of the digits are zero.

µs a signature on one core, old and new alternately, three runs. The machine was busy, hence the spread.

| Signatures / keys | Change | Library | New |
|---|---|---|---|
| 1 / 1 | 2 | 46.3, 29.2, 28.9 | 23.4, 26.7, 20.3 |
| 2 / 2 | 2 | 47.6, 29.7, 30.3 | 24.1, 26.7, 20.0 |
| 4 / 2 | 1 | 33.1, 23.1, 23.7 | 22.4, 23.9, 18.4 |
| 16 / 2 | 1 | 22.3, 16.9, 17.9 | 14.2, 15.1, 11.9 |
| 64 / 2 | 1 | 20.3, 16.1, 16.2 | 12.3, 12.6, 10.2 |
| 512 / 2 | 1, 3 | 16.4, 11.9, 12.8 | 10.3, 12.2, 10.3 |
| 21 / 21 (a certificate) | | 21.5, 15.9, 16.3 | 14.8, 20.0, 16.8 |
| 201 / 201 | 3 | 17.9, 13.1, 15.9 | 14.7, 21.2, 15.7 |

Batches and single checks gain about 1.5× and 1.4×. Certificates gain nothing measurable: their keys
differ, and the library already cached expanded keys. Certificates of hundreds of signers may lose a little.

## Wrong guesses and options not taken

- I expected 7.5 µs a signature, from 0.12 µs an addition. An addition takes about twice that on this CPU.
- Two signatures as a group took 29–35 µs each, so groups start at three.
- Sparse coefficients with 128 bits of entropy over 253 positions need 15 additions, not 21: about 12% by
  arithmetic. Not built, because the soundness argument would no longer be the textbook one.
- The remaining cost is the library's field arithmetic. This CPU has AVX-512 IFMA, with which eight
  decompressions or additions could run at once. That is the next large step, and was not tried: it means
  maintaining our own curve assembly for one CPU family.

## Validity rule

Replicas must agree on every signature, alone or in any group. The tests compare with ed25519consensus on
all pairs of small-order and non-canonical encodings (exactly ZIP-215's 196 are valid), on keys and R with a
small-order component, on a non-canonical s, on every flipped bit, and by fuzzing.
