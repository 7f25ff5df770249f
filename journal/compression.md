# Compressed batches against none

The prototype in commit 61bc301 compresses each batch message with zstd's fastest level. One run each on 31 machines of
4 cores, with 20 ms round trips and the realistic load. Bytes are all that a median machine received, TLS and TCP included.

| | Plain | Compressed |
|---|---|---|
| 40,000/s: bytes per instruction | 118 | 100 |
| p50 / p99, ms | 88 / 122 | 90 / 118 |
| Cores of a median replica | 0.75 | 0.76 |
| Peak, thousand/s | 667 | 649 |
| Bytes per instruction; cores | 87; 1.45 | 65; 1.59 |

Compression saves a quarter of the batch bytes for a tenth more CPU time at the peak, where CPU is the limit and links are
60% full. **It is not kept.** A batch also mixes references that a customer chooses with other customers' payments, so its
compressed size would tell an observer of the link something about them. The log was not compressed.
