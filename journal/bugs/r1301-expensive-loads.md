# R1301: five loads cost over ten times as much as transfers

**Found by** a review of weakened tests. [Workers and one hash pass](../staged-execution.md) made transfers up to twice as fast, and no other load. 39077a2a then changed the unit of `BenchmarkCostPerWeight` so that it passed.
The unit is again a transfer of the same version, on all cores.

**Causes and fixes.** No result, snapshot or hash changes.

| Cause | Share of its load | Fix |
|---|---|---|
| Each request of a key with over 256 KiB of cached replies summed the caches of all 8,161 keys | A quarter of the governance loads | A running total, as the participants have |
| The validation of a proposal copied each client key twice, and called a function for each comparison | Nearly half of them | Pointers, and comparisons of 16 bytes |
| A funding was copied into strings, validated again and encoded for its hash | A third | It is encoded from the decoded fields |
| Eight operations on a Go map for each funding | Two fifths of what then remained | Seeded hash chains that need no deletion. No lookup while every held record is the agent's own |

| Version 6, 8 cores, multiples of a transfer; three alternating runs | Before | After |
|---|---|---|
| Funding | 12.8, 20.1, 12.3 | 6.7, 8.2, 6.4 |
| Defunding | 12.4, 10.8, 16.9 | 5.3, 9.2, 5.7 |
| Propose a parameter | 14.2, 14.5, 14.4 | 6.2, 4.8, 5.8 |
| Propose a suspension | 17.3, 14.7, 20.7 | 9.6, 5.6, 8.3 |
| Announce | 12.4, 13.0, 14.9 | 9.1, 8.5, 7.8 |

Under version 5 the medians of three runs are 6.0 to 8.6, but one run had 12.4 for fundings and one 10.7 for defundings. Each figure is the median of only three executions, and two further benchmarks ran on other cores.

**What remains.** The benchmark still fails in most runs, as it did before, by a load outside those five, now at 10.3 to 10.7. By its position in the output and by local runs, that is the read of each of 3,650 days after a restart.
Two thirds of that decode, encode and hash the days without blocks, once for each start. Allocating their buffers at once gained little. Decisions on motions reach 9.8.

**Cost.** The hash chains take 512 KiB from the first funding on. A new agent's first 16,384 transfers still make the lookups, which took a quarter of their time.

**Tests.** The benchmark bounds every load by 10 again. `TestLiquidityRecordCopiesNoField` counts allocations. `TestFindRecordEqualsAMapOfTheLatestHeldRecords`, `FuzzLiquidityContentEqualsTheEncodingOfItsTransfer` and
`TestRepliesOfARetiredKeyLeaveTheSharedCache` check that the results are the same.

**Independent check.** Two replicas of this build and two of v0.5.0, or of the build before the change, had the same result chain after 17,000 fundings with evictions, three agents, a key rotation and a kill. `verify` passed. The shared limit of the reply caches was only compared by reading.
