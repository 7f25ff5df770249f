# M3923: a retry with the gateway key hid the timeout of a rotation

- **Found by** an independent test of the operator's tools.
- **Symptom.** In a directory whose `gateway.key` is only on a separate gateway's machine, a `keys rotate` that timed out ended with "stat gateway.key: no such file".
- **Cause.** The fix of [X3108](x3108-gateway-key-blocks-rotation.md) repeats the command with that key, and returned only the second error.
- **Fix.** If the second attempt cannot start because a file is missing, the command returns the first error, which says what to do.
- **Cost.** None.
- **Test.** `TestTimeoutWithoutAGatewayKeyIsReportedAsATimeout`.
- **Independent check.** A reading of the change found no fault.
