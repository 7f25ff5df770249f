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

## Second round

At the K=1 peak of 31 replicas, signatures were 69% of a follower, and at K=100 23%. Its calls in one second:

| Signatures in a call | K=1 | K=100 |
|---|---|---|
| 1 or 2 | 220 | 350 |
| 3 to 10 | 50 | 490 |
| 11 to 127 | 250 | 0 |
| About 128, a full batch | 160 | 0 |
| 21 by 21 keys, a certificate | 140 | 200 |

So the groups were large at K=1, and the 14 µs in situ came from the busy machine: under load the
microbenchmark takes as long.

4. **Unreduced factors.** The library's scalars reduce after every operation, six times a signature. The
   products z·s and z·k are now summed in `math/big` and reduced once a group. Buffers are pooled, and a group
   is limited by its 190 terms and not by 94 signatures, so a full batch is one group.
5. **Sparse coefficients.** The library always doubles 256 times, so a coefficient may be 252 bits long.
   Fifteen random digits at random positions have 131 bits of entropy and cost 15 additions, not 21.
   `coefficient.go` of commit 446c0b1 has the argument: soundness needs only a uniform choice among 2^128 different residues.
6. **The first coefficient is 1**, which saves one term of a group.

Median µs a signature of 400 calls, the four versions interleaved call by call on a busy machine:

| Signatures / keys | Before | 4 and 6 | 4 and 5 | All |
|---|---|---|---|---|
| 1 / 1 | 29.7 | 29.9 | 29.8 | 29.2 |
| 3 / 2 | 31.0 | 28.2 | 29.9 | 27.9 |
| 10 / 2 | 17.6 | 16.0 | 16.1 | 15.5 |
| 21 / 21 | 22.7 | 21.5 | 21.1 | 21.2 |
| 128 / 2 | 13.6 | 11.9 | 11.5 | 11.5 |
| 201 / 201 | 23.2 | 22.7 | 22.1 | 22.2 |

Of a full batch, 39% is now the decompression of R, 48% the library's multiplication and 4% SHA-512.

## Wrong guesses and options not taken

- I expected 7.5 µs a signature, from 0.12 µs an addition. An addition takes about twice that on this CPU.
- Two signatures as a group took 29–35 µs each, so groups start at three.
- I expected 12% from sparse coefficients. They gain 3 to 4%: a vector addition takes only 0.1 µs, and drawing
  a coefficient 0.3 µs.
- Wider tables for the keys of a certificate were rejected on arithmetic. The library's vector code has tables
  of 8 points only. A second table as another term saves 6 additions and costs a recoding of 0.8 µs, and
  the public addition takes twice as long as the vector one.
- The remaining cost is the library's field arithmetic. This CPU has AVX-512 IFMA, with which eight
  decompressions or additions could run at once. That is the next large step, and was not tried: it means
  maintaining our own curve assembly for one CPU family.

## Validity rule

Replicas must agree on every signature, alone or in any group. The tests compare with ed25519consensus on
all pairs of small-order and non-canonical encodings (exactly ZIP-215's 196 are valid), on keys and R with a
small-order component, on a non-canonical s, on every flipped bit, and by fuzzing.

## Back to uniform coefficients

The sparse coefficients were removed. Their argument was correct but ours alone, and an auditor of a clearing house
should not have to check it for a gain of 3 to 4%. Coefficients are uniform 128-bit values again.

## One signature for a run of requests

**Problem.** Verification was near the library's floor, and still two thirds of a replica at the K=1 peak. Only fewer signatures could help.

| Option | Verdict |
|---|---|
| The session merges calls into one request | Changes what a request ID, a reply and an application failure cover. `Client.Submit` already does it for those who want it |
| A Merkle path in each request | Each request stays valid alone, but a run of 16 adds 128 bytes to each. Not built |
| One signature over the digests of a run, valid only whole (chosen) | Saves 64 bytes a request too. The client signs again when it resends, and origins admit and seal whole runs |

The flag that says "no signature follows" is outside the request's digest, so execution, reply caches and duplicate detection did not change.
The weight did not either, so every bound on requests in a batch or block holds. The price is that one request can be authenticated only with
its run, which is always in the same batch. Receipts never held client signatures.

31 replicas on one busy machine, one run each, with nothing else changed: the K=1 peak rose from 42,900 to 86,200/s. Signatures fell to
25% of a follower there, and from 20 to 15% at the K=100 peak.

Two mistakes:

- The origin's signature covered each request's digest and signature, but not the flag. A relay could replace "no signature" by an
  all-zero one: the batch became invalid under a valid origin's signature, and receivers quarantined a correct origin. The independent promise check
  found it; 3,000 seeds with liars had not. The batch's content digest now covers the ends of runs (66eb0fd).
- The first limit on a run ignored the lane weight. Simulated lanes can be far smaller than real ones, and a run that no lane could hold stalled seed 77000020.

### Longer runs at 40,000/s

A session then sends about 700 requests a second, so a send every 3 ms holds two. Medians of six runs of 3 or 4 s, p50 / p99 in ms; each series has its own baseline.

| Change | Before | After |
|---|---|---|
| Sends every 12 ms | 59 / 131 | 50 / 106 |
| Batches every 16 ms | 59 / 131 | 59 / 127 |
| Both | 59 / 131 | 49 / 98 |
| `pacing_percent = 100` | 59 / 131 | 58 / 132 |
| Five threads for the generator | 59 / 131 | 63 / 126 |
| The send interval is half the queueing time, not an eighth | 64 / 137 | 56 / 129 |
| A quarter of the latency while 12 requests are in flight, twelve runs | 61 / 168 | 53 / 110 |

I expected the queueing time to be the right signal, but a load that starts at once gives the session no low sample to subtract. The last rule is kept, for small
requests only and up to four send intervals, so that distance alone costs at most 9 ms. That cost was not measured on separate machines. Longer batch
intervals were not made the default, because they would delay moderate loads at K=100. The first second of a load sets the p99; the later seconds had 75 to 114 ms on a quiet host.
