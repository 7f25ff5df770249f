# The separate gateway of an added member never started

Found by an independent check of clients' records. A gateway with only the files of genesis, its descriptor, key and token exited with "mismatched cluster file".

The [check for another application](w22-other-application.md) loaded the directory before the gateway had fetched the epoch that lists its keys, and returned that error too.
The check now runs on the directory that the bootstrap returns. It costs nothing.

The other callers of `ledgerconfig.LoadDirectory` were read. `export`, `statement`, the commands that call a gateway and `paymentclient.Open` fetched no epochs before that change either, and `bench` returns only `ErrNoLedger`.

`TestSeparateGatewayOfAnAddedMemberStarts` fails without the fix.

**Independent check.** Its script passes on real processes, and a reading of the change found no fault. The change to `gateway_failover_test.go` only extracts a helper.
