# W626: a late copy of a batch's first attempt executed a refused row

- **Found by** an independent check of clients' records.
- **Symptom.** The first attempt of a batch was delayed. A retry learned that row 1 was a duplicate or had a future date, and its resend timed out but executed row 2. After the day had closed, the first attempt arrived and settled row 1.
- **Cause.** Only the attempts that carried the [pin or marks](w61-retry-after-an-expired-id.md) kept the refusal, and the row was fenced only once the whole batch had outcomes.
- **Fix.** The gateway fences those rows before it hands out a new pin or new marks. A copy without the pin that has a new return was refused already.
- **Cost.** A batch with a future date before its last row is uploaded once more.
- **Rejected.** Fencing at each resend would refuse that resend itself. Fencing every row would add an upload to each batch of returns.
- **Test.** `TestLateCopyOfAnAttemptWithoutThePinOrMarksIsRefused`.
- **Independent check.** On real processes the late copy settled nothing at a payer, at a standby or after a takeover, for both kinds of row. The fix had caused [L721](l721-new-rows-reported-as-repeated.md), which is fixed.
- **Second check.** Those cases still hold after that fix, and also if the late copy or the resend passes through a standby of 7ebecb2.
