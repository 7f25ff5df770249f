# H293: `submit` took twice its documented memory

- **Found by** an independent test of payment files.
- **Symptom.** Files of 150,000 rows took 76 MB, 101 MB with references of 140 characters, and 134 MB if each character had four bytes. The manual says about 60 MB.
- **Cause.** A batch had 10,000 rows of any size, and three are in progress.
- **Fix.** A batch also ends at an estimated 768 KiB. The same files take 55 to 62 MB.
- **Rejected.** A soft memory limit left 87 MB for the last file, and tripled its time.
- **Cost.** A file needs 1.5 to 8 times as many calls. On one machine it took no longer; over distant links, which were not measured, each call adds an ordering round.
- **Tests.** `TestLongRowsMakeSmallerBatches`. The exact row count in `TestOnlyValidatedBytesAreSent` follows the batch size.
