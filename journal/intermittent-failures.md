# Intermittent test failures

`.ci/run` runs once, so a test that fails one time in fifty rejects correct work. We repeated the test
binaries and the CI scenarios on a 32-core machine at load averages of 150 to 450, and traced each
failure. All times here are inflated by that load.

## Bugs in the product

| Symptom | Cause |
|---|---|
| A standby gateway answered "outcome unknown" although the payer was up | It looked for the payer only before reconciling, which never ends while history is missing |
| `ci-members` reported a regression to view 0, in 1 of 40 runs | Between a failure and its exit, a replica gave the status of one that had not yet read its disk |
| "directory is in use" at a first start | Most likely a forked child, which shares a `flock` until its exec. Only `LOCK_UN` releases it for both |
| "address already in use" on another machine | Most likely an ephemeral range that covered the ports, which were probed but not held |

For the ports we considered searching outside `ip_local_port_range`, but that range may cover every port.
A bound socket that does not listen keeps the kernel from assigning its port, still refuses connections,
and admits a listener with `SO_REUSEADDR`.

## Wrong assumptions in tests

- One request makes one block. Clients hedge, gateways open sessions and an idle leader prepends an empty
  block. That test failed in 13 of 72 runs.
- A 50 ms request timeout leaves time to accept the request.
- The first accepted connection is the control connection, a given replica never leads, and a closed
  listener's port is free at once.
- In the gateway model, a return without a date or a position gets `expired_date` only if its original expires. It also does under the ID of a
  [return of version 2](bugs/w14-version-2-returns.md), as documented. The model reuses such an ID only in rare interleavings, one of which a run on two cores took.
  The oracle now knows exactly that case, and `TestModelAcceptsExpiredDateOnlyForTheIDOfAVersion2Return` produces it every time.
  An independent check found the new case limited to the documented rule: the same member and ID, no date or position, and a record outside the window. The old oracle fails that test there.

## The environment

Gateway calls timed out after 10 s while they waited for the shared disk. Tests that assert the 10 s rejoin
cannot survive that, and their bound must stay, so CI runs them on tmpfs. They inject their disk faults
themselves. The cost is that only the demos of `.ci/check-install` use a real disk in CI.

By default `go test` runs 32 tests at once on 32 cores, and most tests of `cmd/viewsync` start a cluster.
Ten of them failed in such a run at load 300, and none with `-parallel 4` at load 180.

A wrong guess was that the in-process replica tests slow the disk with 127 MB each. That is `fallocate`;
their package writes 27 MB. The damage test did write the preallocated zeros, in each case, by copying.

## The retry of an exceeded return

`TestAutomaticRetryDoesNotReturnTheSuccessorOfAnExceededOriginal` failed once under load, and in none of 900 runs afterwards. The gateway was wrong. If it had read the close of the day before the retry, the pin hid the successor,
and `unknown_original` took precedence over the recorded `return_exceeds_original`. The row was refused either way. The test now runs both orders, and the recorded reason wins.

## Cancellations in the Python example

`TestPythonExampleUnderFaults` requires a cancellation that overtakes its payment, which only random faults produced. Beside nine busy loops on three CPUs, four seeds had 1, 1, 8 and 4 among about 55 operations, so some runs have none.
The test was wrong. Each client now begins with one further payment that its proxy holds until the faults end. The assertions are unchanged.

## The backlog of streams

`TestBacklogOfStreamsLeavesCapacityToOtherRequests` once timed out under the race detector, while it waited for six streams to fill their common budget of 65,536 lines. One of 49 further runs also stopped short, at 62,995.
Its stacks had 1,536 groups in progress, and all six streams waited for one of their 256 slots. A group holds the lines that were parsed in 2 ms, which was 41 there and about 60 in other runs.

The gateway was right, and the test's set-up depended on the speed of the parser. It now sends the same 120,000 lines on 24 streams, for which groups of 11 suffice. Its assertions and timeouts are unchanged.

## A revocation before the socket was full

`TestRevocationResetsAReadWithUnsentData` timed out once under the race detector, and in 9 of 24 processes that shared four cores. In those runs the gateway had sent only 29 or 95 kB before the revocation.
All of it fitted the reader's receive buffer, so nothing was unsent, and the stream rightly ended without a reset.

The test's set-up was wrong. Its reader now has a buffer of 4 KiB, which the first write exceeds. The assertions are unchanged. All 24 processes then passed, and the test still fails without the reset.
