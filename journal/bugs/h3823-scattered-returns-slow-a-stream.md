# H3823: scattered returns slow the payer's streams and statements (narrowed)

- **Found by** a check of the fix of [W2007](w2007-false-returns.md), on real processes. No release has the fault.
- **Symptom.** A stream carried under 1,000 returns a second, so another member could make it fall behind by sending returns, true or false.
- **Cause.** `ReturnChecker` kept only the entries of the last original's block. Nearly every scattered return therefore read, hashed and decoded a whole frame of the
  statement index, 256 KiB, or asked the replicas for a block. In the test, 200 returns of 0.7 MB of payments read 45 MB.
- **Fix.** A stream or statement announces each page to the checker. `originalReader` resolves, with one read of a frame or block, every original in it that a return of the page names.
  It reads nothing ahead, so an offline block still makes only its own returns `unchecked`. The rules of the verdicts and their time limits are unchanged.
- **Cost.** A page with a return is decoded once more, and the checker holds the ID, payee and amount of each of its originals until the next page.
- **Test.** `TestScatteredReturnsShareTheReadsOfTheirOriginals` counts the reads of a statement, and checks its verdicts. Before the fix it read 45.7 MB of the index, or 445 blocks without one.
  It now reads 1.4 MB, or 85 blocks. The streams were only measured.

| 6,000 returns in random order, 4 replicas on 3 CPUs | Stream | Statement | Page of 1,000 |
|---|---|---|---|
| Of 150,000 payments, without the checks | 0.14 to 0.16 s | 0.31 s | 0.02 s |
| Of 150,000 payments, before the fix | 5.9 to 6.3 s | 6.1 s | 1.01 s |
| Of 150,000 payments, after the fix | 0.30 to 0.38 s | 0.46 s | 0.06 s |
| Of 1,500,000 payments, after the fix | 1.2 to 1.5 s | 3.9 s | 0.29 s |

**What remains.** A page costs one read for each distinct frame that its returns name. A payer with many millions of payments in its index has enough frames for each return of a page to name another one,
which costs about a millisecond for each return, as before. The same holds for originals in distinct blocks that the index lacks. Concurrent reads were not tried.
A frame is authenticated as a whole, so a smaller read needs a new format of the index.
`TestOriginalInAFrameOfItsOwnCostsASmallRead` counts the bytes for each original, and is expected to fail.
