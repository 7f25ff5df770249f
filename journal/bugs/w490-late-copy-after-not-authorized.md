# W490: a funding or a return settled after it had been rejected

- **Found by** a review of the refusals that [the fence](w27-late-copy-after-refusal.md) covers.
- **Symptom.** A funding got 409 `not_authorized`, its member became the settlement agent, and a late copy of the call created the money.
  A single return got 409 `return_exceeds_original`, its original expired, another payment with that ID arrived, and a late copy paid that one back.
- **Cause.** The fence had a list of reasons. `not_authorized` uses up no ID only from protocol version 4 on, and `return_exceeds_original` was wrongly taken to be permanent.
- **Fix.** Every refusal is fenced, except `expired_date`, whose status is `unknown`.
- **Cost.** One more ordered read for a call with such a refusal. [The limit](w1-payment-after-not-found.md) for callers without a fencing token applies.
- **Tests.** `TestLateCopyOfAFundingDoesNotExecuteAfterNotAuthorized` and `TestLateCopyOfAReturnDoesNotExecuteAfterReturnExceedsOriginal` fail without the fix. So does
  `TestGatewaysAgreeOnStatusesAndFundings`, which now delivers a copy of each funding and status change after the next change of agent.

**Independent check.** On real processes, a late copy of a funding after `not_authorized` at the other gateway got 412 at the payer and at a standby; it had settled before the fix. The model test is stricter than before, and fails with the fix reverted.
