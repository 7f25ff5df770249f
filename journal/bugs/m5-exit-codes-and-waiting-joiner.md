# Wrong exit codes, and a waiting joiner without an admin port

Found by independent tests of monitoring and of membership.

| How it showed | Cause | Fix |
|---|---|---|
| A removed replica without a gateway kept running | Only the gateway's key check noticed a removal, since the replica key stays in the entry | The server checks its membership at the start |
| A public gateway address without TLS, invalid TLS files and a readable key gave exit code 1, which systemd restarts | They did not wrap `ErrInvalidFile` | They do. A file that cannot be read still gives 1 |
| A joiner that waited for the vote refused `/livez`, and exited with 1 on SIGTERM | The wait preceded the server | The wait serves the admin address, and a stop during it is no error, in `replica.Run` too |

Cost: after a `chmod` of a readable key, the operator must start the service.

Tests: `TestFailuresThatARestartWouldRepeatStopTheSupervisor`, `TestWaitForAdmissionServesTheAdminAddressAndOutlastsUnansweredRequests`.

**Independent check.** Unknown keys, edits of `cluster.toml`, and malformed keys and tokens give 78 in replica and gateway. An absent TLS file and another member's gateway key
give 1, as before. [A member that was removed while stopped](m121-removed-while-stopped.md) gets 78 only at its second start.
