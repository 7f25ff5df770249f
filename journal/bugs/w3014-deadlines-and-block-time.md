# W3014: acceptances settled late after restarts, and a deadline of 60 s was invalid

An independent test of the payment semantics found both.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a rolling restart, an acceptance settled 300 ms after its deadline | The need for precise block time was in no snapshot | A restored ledger derives it from its open reservations, in every version | `TestRestoredReservationNeedsPreciseTime` |
| A deadline 60 s ahead got `invalid_deadline`, which uses up the ID | The minute counted from block time, which trails the clocks | Version 6 adds the 10 s by which any leader can delay it | `TestDeadlineMayBeAMinuteAheadOfAClockThatBlockTimeTrails` |

An amount can now stay reserved for 70 s in place of 60.
