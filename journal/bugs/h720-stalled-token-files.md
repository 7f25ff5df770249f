# H720: no call ended while reads of the token files stalled

- **Found by** an independent check of the fix for [X624](x624-revoked-token-after-a-pause.md), which caused it. In 7ebecb2 only calls with an unknown secret hung.
- **Symptom.** With opens of `gateway.token` delayed by 15 s, payments, `/readyz` and `/v1/status` with a timeout of 1 s had no answer in 12 s. With a delay of 1.1 s they took 5 to 11 s.
- **Cause.** A call reloaded the files on its own goroutine, under a mutex, and the first check preceded the parsing of its timeout.
- **Fix.** One goroutine reloads. A call waits for it until its timeout, at most 3 s, and then gets 503, since 401 would end a valid client's retries. The stall raises `gateway_cannot_pay`. On real processes those calls now end after 1.0 s.
- **Cost.** Such a gateway serves none of its own callers, as it cannot know of a revocation. It still pays the calls that other gateways forward.
- **Tests.** `TestCallsEndAndReportAStalledReadOfTheTokenFiles`, `TestWaitForAStalledReloadEndsByTheEarlierTimeout`.
- **Independent check.** On real processes, a saturated gateway with nine pauses of 0.6 to 4 s refused none of 4,938 calls. During a stall, open streams ended after 3 s with an error event and a truncated answer. The fix had caused [H780](h780-reset-of-a-valid-read.md), which is fixed.
