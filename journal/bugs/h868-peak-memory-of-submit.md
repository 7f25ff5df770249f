# H868: `submit` exceeded its documented memory with short rows

- **Found by** an independent test of the clients.
- **Symptom.** 200,000 short rows took 69 to 74 MB. The manual says about 60 MB. It was no regression.
- **Cause.** Short rows make the longest [batches](h293-memory-of-submit.md), and the garbage collector let the heap grow to twice their size.
- **Fix.** `submit` lets it grow by half.

| Peak resident memory, three runs each | 200,000 CSV rows | 60,000 pacs.008 transactions |
|---|---|---|
| 7ebecb2 | 73 to 76 MB | 59 to 60 MB |
| Before | 67 to 68 MB, 2.2 to 2.7 s | 59 to 60 MB, 1.7 to 2.0 s |
| After | 57 to 61 MB, 2.4 to 3.1 s | 48 to 50 MB, 2.1 to 2.2 s |

Each figure includes 22 MB of the executable's pages. An executable that had just been linked, and not copied, had 30 MB resident.

- **Cost.** About a tenth more time, on three cores that also ran the cluster.
- **Rejected.** Batches of 512 KiB took 56 to 59 MB, but need half as many calls again.
- **Test.** `TestSubmitLimitsTheGrowthOfItsHeap` fails without the fix. It checks the setting, because resident memory depends on the machine.

**Independent check.** The test fails without the fix. In three runs on real processes, 200,000 rows took 58 to 62 MB, and 66 to 71 MB before. The peak heap also varied, from 28 to 31 MB against 37 to 42 MB, so a test that measures it would not be deterministic.
