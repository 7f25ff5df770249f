# W3743: stored history from before a rotation hid a member's own details

An independent test of the operator's tools found it. After `keys rotate`, `statement --archive-only` printed each of the member's payments as `unreadable`, without its reference, and exited with 0.
So did `statement --offline` and `export payments --offline` at a replica that had been stopped before the rotation. The running replica showed the details.

**Cause.** These commands take the handovers from the ledger that their audit rebuilds. That history ended before the rotation, and a missing handover counted as a lost key.

**Fix.** If an envelope needs a handover, and `gateway.key` is in no epoch up to the last audited block, the command fails and names the remedy. The details cannot be shown, because the earlier key is overwritten
and its handover is only in a later block. Asking the cluster was rejected, since these commands must work without one. A directory without `gateway.key` still shows `unreadable`, which is then true.

**What remains.** A history that ends after the key came into force and before a handover cannot be told from a lost key. After a rotation that is a few blocks.
No fix exists without asking the cluster, because both histories are equal. Failing whenever the history ends soon after the new key was examined on paper.
A lost key can be handed over from a backup at any later time, so no bound covers it, and it would refuse the true history of a member that has lost its key. The output is also what a running replica showed at the last audited block.
Expected failure: `TestHistoryFromBeforeAHandoverHidesNoDetails`.

**Test.** `TestHistoryFromBeforeARotationHidesNoDetails`.

## An independent review of the argument

It holds. A history that ends after `keys rotate --without-handover` is the same whether or not a handover follows, and `unreadable` is true of the first. Failing for both would end every offline export of a member that has lost a key.
No amount or outcome is affected.
