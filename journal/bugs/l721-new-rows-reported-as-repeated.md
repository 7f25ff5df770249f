# L721: new rows of a batch were reported as repeated

- **Found by** an independent check of the fix for [W626](w626-late-copy-without-the-marks.md), which caused it.
- **Symptom.** A batch had a payment, its return, a future date and a last row. Without any fault, the payment's only outcome had `repeated` true. No money was wrong.
- **Cause.** The fence on the future date refused the resend only at the second segment, after the first had executed. That answer did not mark the first reports.
- **Fix.** Every fence on a later segment returns those marks. On real processes, 14 shapes of batch through a payer and a standby have no repeated row.
- **Test.** `TestFenceOnALaterSegmentMarksNoNewRowAsRepeated`. Its first version passed without the fix, because a new client's token is refused at the first segment.
- **Independent check.** On real processes, 241 random batches through a payer and a standby had no repeated row, and kept their order. A gateway of 7ebecb2 ignores the marks, so a resend that reaches one still reports those rows as repeated: [L867](l867-repeated-rows-at-an-earlier-gateway.md).
