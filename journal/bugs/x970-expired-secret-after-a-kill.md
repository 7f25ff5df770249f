# X970: an expired secret worked again after a kill and a clock step

- **Found by** an independent check of the fix for X965, on real processes.
- **Symptom.** A secret's overlap ended, and it got 401. The gateways were killed at once and restarted with clocks 120 s behind, and it got 200. With 2 s before the kill, it stayed invalid.
- **Cause.** The refusal rested on memory, which `recordRevocations` wrote only every 500 ms.
- **Fix.** The first refusal waits until the record is durable. Beside a stalled or full disk that secret gets 503, within 3 s. Valid secrets never wait for the write.
- **Limit.** If no request has been refused, a kill in that second equals one just before the end of the overlap, and the restarted gateway has only its clock.
- **Test.** `TestExpiredSecretStaysInvalidAfterARestartWithAnEarlierClock`.
