# W252: a retried status change undoes a later one

- **Found by** a review of the journal. It was a stated limit of [W2](w2-stale-status-change.md).
- **Symptom.** An unblock executes, its answer is lost, and a block is confirmed. The retry of the unblock then opens the account.
- **Cause.** Only protocol version 4 orders status changes, and only for gateways that know it. A change that first executed under version 3 was also unknown to a retry under version 4.

## Fix

The rules of earlier versions cannot change, so the gateway searches their blocks after the change's sequence for an equal instruction of the member that took effect. If there is one,
it answers from its ordered read of the account and signs nothing. A change that is accepted during the search fences the call.

This had been rejected because an equal change of another caller is taken for the first attempt. That is harmless: it ran during this call, and the answer states the true status.

A call without a fencing token now gets 504 if its payer ends before version 4. It used to be signed again by the next one.

## Cost

Before version 4, each attempt with a sequence reads the blocks since that sequence, at the rate of a stream. At that rate and 40,000 payments a second, a retry that is
minutes old exceeds every timeout and gets 503, and the caller must start a new change. Once version 4 is active, a new change reads nothing.

## What no new program can fix

A gateway of 7ebecb2 or a4ee3aa ignores the sequence. For a retry, it signs or forwards the same bytes as for a new change, which the upgrade must keep executing. As the payer under version 3 it involves no new program at all.
Upgrading all of the member's gateways ends the bug. `TestStatusChangeThatAnEarlierGatewayRetriesNeverUndoesALaterOne` is expected to fail.

## Tests

`TestRetriedStatusChangeBeforeVersion4NeverUndoesALaterOne` and `TestStatusChangeWithoutAHeaderIsNotRepeatedAtTheNextPayerBeforeVersion4` fail without the fix.
`TestRetryOfARefusedStatusChangeBeforeVersion4TakesEffect` shows that a refused attempt does not count.

**Independent check.** On real processes under version 3, the retry of an unblock got 409 at the payer and at a standby, also after a kill or pause of the payer and after version 4 had activated.
Before the fix, each opened the account. The replaced test is stricter.

**Closed** by [refusing the older programs](../older-programs.md).
