# Lookups of successive rows starved their batch

Found by an independent check of the [fences](w1-payment-after-not-found.md), which had caused it. A program looked up the 10,000 IDs of a file one after another while `submit` sent it.
The batch was refused 470 times in 15 s, and nothing was paid.

A lookup waited for a resend only if its own ID had a fence. During each upload, the program fenced another row.

When a fence refuses a call, lookups of all its rows now wait for the resend. If that is refused too, the wait grows by the time that it took, up to 30 s, so a slow upload also passes.
A repeated late copy renews no wait, because its token precedes the refusal. The file now settles after two refusals.

The cost: after a refused late copy of a batch, a 404 for any of its rows may take 1.5 s. `TestLookupsOfSuccessiveRowsDoNotStarveTheirBatch` and `TestLookupsWaitForASlowResendOfEveryRow` fail without the fix.

**Independent check.** The change was read, and the original case settles after two refusals. No further trigger was run.

The wait was suspected to exceed `timeout_ms`. It does not: with 200 ms, a lookup at the payer and at a standby got 503 after 201 and 202 ms.
