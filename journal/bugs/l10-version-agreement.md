# A quorum that approved different protocol versions

An independent test of upgrades found it. After the upgrade from 446c0b1, replicas 0 and 3 started, 3 stopped, and 1 and 2 started.
The three connected replicas stayed in version 1, which orders no request.

## Cause

Each replica approved one version: the lowest that the voters' last statuses announced, or 2 if it lacked a status. Replica 0 had all
statuses and approved only 3. The others approved only 2. With a fourth version, statuses of two builds of one stopped voter would split 3 and 4 likewise.

## Fix

- A replica approves every version from the next one up to the lowest announced. Whichever first has a quorum ends the epoch, as with any two candidates.
- In version 1 it announces and approves only version 2. A replica of 7ebecb2 that hears it then approves 2 too.

The first rule alone was the first plan. It fails in a mix of builds, where the replica with all statuses runs 7ebecb2 and still approves only 3.
Approving 3 after a timeout would end that halt, but would exclude an absent voter of a4ee3aa without a vote.

A quorum of 7ebecb2 alone keeps the fault until one of them is restarted or upgraded. From version 2 on, a split of approvals only delays the
next version until the absent voter returns, and payments continue.

Decided changes and joint changes derive from replicated state, so replicas cannot differ on them in this way.

## Cost

The upgrade from 446c0b1 always takes two epoch changes, and that from a4ee3aa may.

## Tests

`TestQuorumLeavesVersion1InAnyOrderOfStarts` and `TestQuorumAgreesOnAVersionDespiteStatusesOfDifferentBuilds` time out without the fix.

**Independent check.** Version 4 was voted while one replica ran 7ebecb2. It exited with 78, and after its upgrade had the same result chain and passed `verify`. The changed tests and scenarios only raise version numbers, and are as strict.
