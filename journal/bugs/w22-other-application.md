# W22: ledger commands accepted another application's directory

**Found by** an independent test of the clients.

**How it showed.** `bench` saved transfers in the registry example, and `gateway` and `export` ran.

**Cause.** Only `NewLedger` read the marker.

**Fix.** `ledgerconfig.LoadDirectory` checks it for those commands, for `statement`, for every command that calls a gateway, and for `paymentclient.Open`.

**Cost.** None.

**Tests.** `TestLedgerCommandsRefuseTheDirectoryOfAnotherApplication`.
