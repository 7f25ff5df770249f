# R3306: an empty disk with 30 million accounts takes 9 s

- **Found by** an independent measurement on separate machines.
- **Symptom.** Ten empty disks rejoined in 6.3 / 8.8 / 9.1 s (half / 90% / last), on busy cores and idle links.
- **Cause.** Building the genesis state: two scans that each validated every IBAN, the generator, and 71 bytes of fresh memory for each account.
- **State.** Partly fixed: 4.4 / 7.1 / 7.8 s. [The timeline](../rejoin-timeline.md) has the changes, and what is left.
- **Retrying callers.** [Smaller runs](../gateway-priority.md#the-other-members-wait-during-that-start) found no regression against v0.5.0. The delay came from the CPU that the callers shared with the replica.
- **Tests.** `TestScansEqualTheirDefinitions`, `TestRealisticIDsEqualTheirDefinition`, `TestRestoreReusesBalancePagesAndKeepsOpenSnapshots`.
- **Expected failure.** `TestGenesisOfAHundredMillionAccountsFitsTheTimeOfARejoin` measures the bytes that an opening account allocates, and scales them by the rate of those machines. It is an estimate:
  the real rejoin needs over 5 GB, and its time depends on how fast the host provides fresh memory. The delay by retrying callers has no test, since it needs their cores to be saturated.
