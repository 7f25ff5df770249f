# L867: a gateway of 7ebecb2 reports new rows of a resent batch as repeated

- **Found by** an independent check of the fix for [L721](l721-new-rows-reported-as-repeated.md).
- **Symptom.** An upgraded gateway executes the first [segment](w25-return-of-an-earlier-row.md) of a batch, and requests a resend with 504. If that reaches a gateway of 7ebecb2, the only outcomes of those rows have `repeated` true. Each executed once.
- **Cause.** That release ignores the [marks](w61-retry-after-an-expired-id.md) that the resend carries.
- **Failed attempt.** The gateway issued a fencing token after its own fences, so that a future date no longer interrupted the batch. On real processes that ended the two cases with such a date,
  but not a return that two earlier rows make ambiguous. That refusal is known only once they have executed, and the caller must receive it before later rows do. The change was not kept, since it alters the fences and leaves the bug.
- **Rejected.** The payer could hold the first report for the next forwarded copy. That copy may be another caller's, and the marked resend would then be a second outcome with `repeated` false.
- **Test.** `TestResendThroughAReleasedGatewayReportsNoNewRowAsRepeated` is expected to fail. Its control shows that upgrading all of the member's gateways ends the bug.

**Closed** by [refusing the older programs](../older-programs.md).
