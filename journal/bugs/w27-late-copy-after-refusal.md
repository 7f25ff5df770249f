# A payment settled after it had been rejected as `future_date`

Found by an independent test of the clients. Shortly before a close, a first attempt was delayed and its retry got 409. The first attempt arrived after the close, and settled.

A refusal that uses up no ID left nothing that an earlier copy could meet. The first version of the [fence](w1-payment-after-not-found.md) covered only lookups,
on the view that a 409 describes one call. That was wrong: its status is `rejected`, and pacs.002 reports `RJCT`.

Before it answers `future_date`, `unknown_original` or `ambiguous_original`, the gateway now fences the ID as a lookup does, and waits for any pending copy. If that has executed,
the row gets its outcome. The fence comes after the whole batch, since it would otherwise refuse the call's own later rows.
[`duplicate_id`](w160-payment-after-duplicate-id.md) and [the other refusals](w490-late-copy-after-not-authorized.md) were fenced later.
The limits for a caller without a fencing token apply here too.

A call with such a refusal takes one more ordered read. `TestLateCopyDoesNotExecuteAfterARefusal` fails without the fix.

**Independent check.** The change was read and the original case passes. No further trigger was run.
