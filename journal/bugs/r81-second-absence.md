# R81: a voter's second absence left a faulty leader with an extended view

**Found by** an independent check of the fixes of [R3](r3-stalled-voter.md) and [R12](r12-wait-after-outage.md), in the simulator. It was not run on real processes.

**How it showed.** Of seven replicas, two Byzantine ones withheld their votes during each of two absences of a correct voter, and one claimed a stalled disk. After the second, the other
led a view with a timeout of 16 s, and a payment waited 7 s. By calculation the timeout can reach 64 s, with which that leader could delay every payment by 32 s and keep its view.

**Cause.** A voter's return suspended the extension only once until waits were timely. A faulty leader prevents that with a wait of T/4 in every T, for which nobody suspects it.

**Fix.** A view that has lasted for 10 of its timeouts also restores that effect of every voter, if it is not extended or has more than three doublings.

**Cost.** Beside a hidden voter that needs more than three doublings, Byzantine voters can end a view after 10 of its timeouts by feigning a recovery. Three doublings were the limit in 7ebecb2.

**Still open,** as part of R12. If the voter leaves again before any view is stable, its second return takes effect only after those 10 timeouts. After an outage that no status shows,
a faulty leader keeps its extended view for as long as it is not late by that view's limits.

**Tests.** `TestPaymentBoundHoldsAfterTheSecondAbsenceOfAVoter`, `TestStableViewLetsAVoterSuspendTheExtensionAgain`.

**Independent check.** The change was read, and its test passes. It was not tried on real processes.
