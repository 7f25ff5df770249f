# W3001: the gateway signed on after a failed write to its outbox

An independent test of the gateway found it with a slow disk whose writes fail. A payment of 100.00 was returned twice in full, and another payment settled after its lookup's final 404.

**Cause.** The completer published the outcomes of the failed commit and returned its error. The term ended only once the dispatcher had returned too, and that was waiting in a slow read.
In between, a new request read an outbox that lacked the published return or the lookup's record, and the dispatcher's loop signed it without a look at its context.

**Fix.** Every error path of the term now has the same order.

- The completer ends the term and then publishes what is true, under the queue's mutex. A request that wakes because of the end therefore still gets its outcome.
- The same mistake followed `wrong_envelope_key`: the earlier rows of that request were published without their records, in a live term. It takes the same path now.
- The first stage that fails ends the term at once. It does not wait for the other stage, or for the election to notice.
- The dispatcher checks the term directly before it signs.
- A read of the outbox that finishes after the end of the term is discarded, since the next session may reset a damaged outbox under it.
- A failed read of a batch reservation or of a sum of returns ends the term before it releases anything.

**Tests.** `TestTermEndsBeforeAnOutcomeThatTheOutboxLacksIsPublished`, `TestEndedTermSignsNothing` and `TestEndedTermReportsNoPaymentAbsent`.

**Cost.** One load of the context's state for each group of requests and each lookup. A lookup whose record was in the failed write is repeated in the next term.
