# X970 (open): an expired secret works again after a kill and a clock step

- **Found by** an independent check of the fix for X965, on real processes.
- **Symptom.** A secret's overlap ended, and it got 401. The gateways were killed at once and restarted with clocks 120 s behind, and it got 200. With 2 s before the kill, it stayed invalid.
- **Cause.** `checkRevocations` revokes the secret in memory, and `recordRevocations` writes that only every 500 ms.
- **Why it is open.** No fix was tried. The refusal would have to wait for a write, which must not delay it beside a stalled disk.
- **Test.** `TestExpiredSecretStaysInvalidAfterARestartWithAnEarlierClock` is expected to fail after a kill, and asserts the refusal after a stop.
