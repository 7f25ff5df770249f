# A damaged index of a former member failed all returns for a minute

Found by an independent test of the outbox. Returns got 503 for 59 s after that index was damaged.

A complete index of a former member takes one step a minute, and only a step repairs it. A lookup that finds any incoming index unusable now starts a step. That has no cost. A failed read of the outbox already ends the term,
which starts its repair.

Test: `TestLookupStartsTheRepairOfAFormerMembersIndex`.

Other faults of the indexes were tried and showed no bug: a block that is missing in the middle of the incoming index's range (`TestReturnIsNotResolvedAcrossAGapInTheIncomingIndex`), and each failed call with a power loss
(`TestNoFailedCallOrPowerLossHidesOrRepeatsAnIncomingPayment`). The statement index calls the operating system directly, so its sweeps go through every mix of old and new sectors of an append
(`TestNoPartialWriteChangesARead`) and every unusable path (`TestNoUnusablePathChangesARead`).

## Independent check

The first case passes, and a review found no further fault. No existing test had changed.
