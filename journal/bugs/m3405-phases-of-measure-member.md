# M3405: several phases of `measure-member` measured almost no acceptance

**Found by** an independent measurement of v0.5.0 on separate machines.

**Symptom.** With `--instant`, only the first phase had reservations. With single payments, the phases' pools added up to the gateway's connection limit, and the reconnections took three of four cores.

**Cause.** The script started one generator for each phase, all at once. The first to end gave its payee the automatic mode again.

**Fix.** One generator runs for the whole measurement. `bench --phase-ends` keeps a histogram for each phase, by the payments' due times.

**Test.** `TestMeasureMemberKeepsAcceptanceInEveryPhase` runs the script for four members with two phases, and counts the reservations.
