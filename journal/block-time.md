# Block time

## Problem

Dates, the duplicate window and the business day need a time that liars cannot choose, that is recent after an idle
period, and that no wrong clock can use to stop ordering. The median of a quorum's readings gives the first. The options
for the second were compared by argument.

| Option | Why not |
|---|---|
| A voter compares the time with its own clock | Wrong clocks stop ordering |
| It compares it with an order statistic of its peers' clocks | Voters hear different subsets, so with more than f wrong clocks they refuse a correct leader |
| It checks that its own reading is recent | f low readings of liars and one old reading of a correct voter make the median old |
| Readings name a proposal or a nonce of the leader | The leader shows it to one correct voter early, with the same result |
| A heartbeat block when idle | The log grows without payments, and a halt still needs a rule |
| **Readings name a certificate** | Chosen. f+1 correct voters took part before any correct reading, and can date that by their monotonic clocks |

## Cost

A quorum of 21 readings is 1.9 KB and one batch verification. At most two blocks a second carry one. The first payment
after 4 s without a block waits for the prepare certificate of an empty block and for the readings: two round trips
and one fsync more.

## Wrong guess

At first only a block's certificate could be a basis, so every view after a halt, and every epoch, began with that
empty block. The test of a leader that delays each proposal by 0.4 s showed the cost: two delays in sequence missed the
deadline of 0.625 s. A NEW-VIEW is a quorum's statement too, so it is now a basis, and readings follow it in one round trip.

A restarted voter first dated its earlier votes by a stored wall-clock time. Two of 3,000 seeds stalled with frozen view
timers: after a clock jump it refused a good block that needed its vote. It now treats all of them as expired, and f+1
clocks that find the time recent excuse the block. Clocks can thus help but never block, and nothing is stored.

## Precise time for deadlines

A deadline is only as exact as block time, which trailed by up to 0.7 s: readings were up to 200 ms old, and a leader replaced them every 500 ms.
In the precise mode a voter sends a reading every 50 ms while blocks flow, and every 90 ms while none does. The leader replaces a quorum once it has held the oldest of it for 100 ms.
A simulator test checks the bound under steady and sporadic load.

**It was first always on under version 5,** in the commit "Keep block time within a status interval under a correct leader". Up to 20 blocks a second then carry 1.9 KB of readings with 31 replicas, which every
replica verifies. Five simulator tests of thin or lossy links and of exact timing failed. A voter behind 200 ms and 2% loss voted in 19 and 26 of 100 samples, where the test asks for over half.
I did not separate the added bytes from the changed schedule of those seeds. Clusters without deadlines would have paid for nothing either way.

**So the application asks for it.** The ledger does for ten minutes after a deadline, by a flag that is not replicated. The first deadline would still get a coarse time, so a gateway orders an
announcement first. That replaces the ordered read with which it compared its clock with block time. The cost on thin links remains while deadlines are in use.
