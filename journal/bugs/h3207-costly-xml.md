# H3207: one XML request blocked the batches of other tokens for minutes

Found by an independent test of tokens and limits. One body of 16 MiB held the budget for 277 s, and 64 status requests held it for a minute. A pacs.028 also counted as one lookup for up to 100.

## Cause

The reader took no context, and several of its steps were not linear:

| Step | Fix |
|---|---|
| Each root element cleared a map that distinct `Num…Blk` names had grown | Only the four known counts are kept. Any other must be zero at once |
| The second reader joined the whole path at each end tag | That reader is gone |
| Each element was compared with every ignored name | A set |
| Each transaction checked every agent of the group header. Found by reading | At most two distinct members are kept |
| Each `Ustrd` and address line copied the earlier ones. Found by reading | One buffer for each field |
| An ASCII ID with a non-ASCII comment was converted until the comment was too long. Found by reading | The conversions stop once the ID no longer changes |

The gateway now ends a parse within one buffer after its request has ended. A pacs.002 or pacs.028 above 16 KiB waits for an idle processor, as a batch does, and each transaction of a pacs.028 takes one lookup of the rate limit.

The budgets charge a body by its size. That is now its cost within a factor of four: `BenchmarkCostlyInputs` reads the worst of eleven crafted inputs at 5.4 MB/s, where `BenchmarkReadPayments` reads ordinary payments at 20 MB/s, on shared cores of an AMD EPYC.

Tests: `TestAllocationIsProportionalToTheSizeOfAnyInput`, `TestCheckerKeepsBoundedState`, `TestParsingEndsWithItsRequest` and `TestStatusRequestTakesOneLookupForEachTransaction`.
