# A waiting joiner exited after one unanswered poll

Found by an independent test of the core. When no replica answered for 3 s, the joiner exited with 1, as did a joined voter with an empty disk that started first after a power loss.

The loop that waits for admission returned on any failed request. It now goes on, and `/readyz` names the last failure. Commands still fail at once.

Cost: a replica with the wrong cluster file, or with only outdated addresses, waits and reports that instead of exiting. `TestEmptyDiskRejoinsFromGenesisThroughOnePeer` expected that exit, and now expects the report.

Test: `TestWaitForAdmissionServesTheAdminAddressAndOutlastsUnansweredRequests`.

**Independent check.** A joiner waited through a stop of all replicas, and was then admitted. The changes to `TestEmptyDiskRejoinsFromGenesisThroughOnePeer` and
`TestReplicaRefusesABadDirectory` are sound: their exit code 1 was this bug, and they still require the same cause.
