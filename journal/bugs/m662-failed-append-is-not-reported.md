# M662: a full outbox disk raised only `gateway_cannot_pay`

**Found by** a test on real processes that followed up a single earlier observation.

**How it showed.** The outbox volume of an idle gateway was filled, and a batch was submitted. After 12 s, `gateway_outbox_failed` was still absent. Payments resumed once space was freed.

**Cause.** The record store kept the failures of its background tasks only. A failed append changes nothing, so no sync followed that could fail.

**Fix.** It also keeps the result of the latest change, which the next successful one clears.

**Cost.** One more mutex acquisition for each append, not measured.

**Test.** `TestAppendToAFullDiskChangesNothing` now also checks the reported failure and its end.

**Independent check.** The test fails without the fix. Two real gateways with full disks raised the problem, cleared it within a second after space was freed, and paid each row once.
