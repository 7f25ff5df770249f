# W2013: the retry of a batch changed the reason of a refused return

An independent checker of clients' requests saw `ambiguous_original` where the first attempt had `return_exceeds_original`. A later row of the batch had become a second match for the original.
The batch's pin repeated a recorded refusal only if the retry found no original or exactly one. It now does so for several too. No money moved.

A caller that keeps no pin makes a new submission, for which `ambiguous_original` is true.

Test: `TestRetryOfABatchRepeatsThatAReturnExceedsItsOriginal`. There is no cost.
