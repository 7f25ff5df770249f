# H3822: the upgrade stopped every payment of an earlier successor (fixed for dated payments)

- **Found by** an independent check of the fixes of W3003, on real processes. No release has it.
- **Symptom.** Under v0.5.0, a member had taken over a former member's accounts, and all had later moved that member's blocks offline. The member upgraded and kept paying. Once the third of four replicas
  had upgraded, each of its payments got 504, also a dated one from its own account. Before that fix of W3003, the dated ones settled.
- **Cause.** Every payment waited for the index of the predecessor's undated payments, so that a resend which has gained a date does not pay twice. For a new takeover the operator can bring the blocks online first.
  For an earlier one, other firms' upgrades start the index, and f+1 firms must then restore their files.
- **Fix.** If the member left before both protocol version 6 and the duplicate window, dated payments wait for that index at most 10 s from its start. Any other takeover keeps the full wait.
- **Cost.** In that case, an undated payment from before the window pays again if it is resent with a date while the index is incomplete, as it does in v0.5.0. That remains a part of W3003.
  The successor's undated payments still wait, because any of them may be an unchanged resend.
- **Test.** `TestDatedPaymentBypassesTheOfflineBlockOfAPredecessorFromBeforeVersion6`, with an expected failure for that resend.

## A rule that neither pays twice nor blocks

**Narrowed.** A dated payment that does not wait is now still compared with the part of the index that has been read. The index is built from the last block downwards, and history goes offline from its start,
so an offline block hides only the payments in it and before it. The cost is one index lookup, as after the build. Test: `TestDatedPaymentIsComparedWithTheIncompleteIndexOfUndatedPayments`.

**No rule exists for an unread block.** Take two histories that differ only in the ID of an undated payment in that block, `a` in one and `b` in the other. Everything that the gateway can read differs only in hashes,
from which no ID can be tested: the ledger holds one running hash of all undated records. Now a dated payment `a` arrives with the same accounts and amount. It must be refused after the first history, and is an ordinary payment
after the second. The gateway can only wait in both, or pay in both.

| Option | Why not |
|---|---|
| Wait only if the debtor is inherited | A firm that has moved to a new member has no other accounts, so another firm's upgrade would again stop all its payments |
| Wait for as long as the index advances | If the former member sent undated payments in most blocks, that stops the successor for as long as an export of its whole history takes |
