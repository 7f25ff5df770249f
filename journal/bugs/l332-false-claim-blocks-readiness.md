# L332: one false claim kept a backfilling replica unready

**Found by** a review of the fix of [L12](l12-ready-before-backfill.md), which caused it.

**How it showed.** In a simulation, every replica had pruned the oldest blocks, and one voter claimed them. On a replica with an empty disk they counted as scarce for good, which fails `/readyz`.
A block that a correct voter holds is fetched from that voter, so this needs history without a reachable copy.

**Cause.** Readiness waited for every missing block with at least one claim, and fewer than a quorum.

**Fix.** Blocks with at most f claims stop counting once the backfill has had requests outstanding for 3 minutes without storing any response. A stored response restarts that time, and a
backfill that waits for its rate limit or its archive does not use it up. A correct holder whose archive stalls withdraws its claim within 90 s, which already ended the wait.

**Rejected.** Requiring f+1 claims makes a replica ready while it fetches a block from its last holder, whose disk may then be replaced.

**Cost.** A replica is ready if the last holder is reachable but has served it nothing for 3 minutes. `--can-replace-disk` still refuses that holder's disk. A faulty voter can cause another
3 minutes of unreadiness by withdrawing its claim and making it again.

**Tests.** `internal/testing/simulation/unserved_claim_test.go`.

**Independent check.** A real replica that fetched from the last holder stayed unready for 225 s, and also after a pause of 190 s. The false claim itself needs a faulty voter, so that part was only read.
