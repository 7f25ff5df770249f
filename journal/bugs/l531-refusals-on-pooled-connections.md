# L531: a client without a fencing token gets one 503 for each idle connection

[Ordered records](../refusal-records.md) have since replaced the mechanism and the tests that this note describes.

- **Found by** an independent check of [W1's narrowing](w1-payment-after-not-found.md#a-late-copy-on-an-open-connection), which causes it.
- **Symptom.** A healthy cluster refuses a payment after its 404, or a status change after another, several times in a row. Each 503 is true, and every call succeeded in the end.
- **Cause.** The fence refuses a call on any connection that has been idle since the fence was set, and a retry may take another such connection.

Refusals of one call on real processes, with a retry each second. Before that change, every client had none.

| Client | Lookup, then payment | Second status change | Lookup before each attempt |
|---|---|---|---|
| curl; one connection; nginx without `keepalive` | 0 | 0 | 0 |
| nginx with `keepalive` and one gateway | 0, or 1 beside other calls | 0 | 0 |
| nginx with `keepalive` and two gateways, after 16 concurrent calls | 1 | 1 | 10 |
| A FIFO pool of 8 connections | 7 | 7 | 7 |

A pool that other calls refilled [starved the call](h671-lookups-starve-a-pooled-call.md), which is fixed.

## Why it stays

A retry on another idle connection has the bytes of a second late copy, and a caller whose attempts time out in a partition leaves several of those.
Before that change, three such copies on real processes settled the payment after its 404, which is worse than a 503.

**Failed attempt.** The first option below was built, and made this bug's test pass. On real processes, three copies that TCP retransmitted without their close then settled the payment after its 404.
The unchanged build settled nothing. The other options were not built.

| Option | Why not |
|---|---|
| Refuse only the first call, or wait for the close | A second copy passes, or one whose close is lost |
| Close the idle connections after a refusal | Unrelated payments that are being written to them lose their answer |
| Pass the copies once a caller has acknowledged a 503 | That 503 said that the call had no effect, and the next lookup would renew the series |
| Write the first bytes of the answer, and pass the call if TCP acknowledges them | A proxy acknowledges them for a caller that has gone |

`TestRetryOnAnotherIdleConnectionIsAccepted` is expected to fail.
