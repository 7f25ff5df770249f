# W11: incomplete exports had exit code 0

**Found by** independent tests of clearing and of backups.

| How it showed | Cause | Fix |
|---|---|---|
| 3 of a closed day's 10 rows at a cut-off replica | The range was clipped to what the replica had executed | Unless the replica has the end of the selection, the command has a session opened and waits for the replica to execute that block |
| `export accounts --offline` printed no account | An audit without genesis or a snapshot passed | Such an audit fails |
| The last payment was missing after a clean stop | A commit mark starts no write, and the stop dropped the queue | A stop without a failure writes the queue |

**Rejected.** The replica's own claim of a quorum is seconds old, so a replica that was just cut off would pass. An ordered instruction
would do as the barrier, but may close a business day; opening a session executes none.

**Elsewhere.** `export accounts` and `statement` of the open day read a stale replica in the same way, and now wait for an ordered request.
`export payments --offline` clipped `--date` and `--to-sequence`, and now fails. Without either, it is as of the replica's last
commit: a stopped replica cannot know what the cluster saved afterwards.

**Cost.** Those exports and statements need a quorum, and each orders one or two small requests.

**Tests.** `TestStaleReplicaExportsOnlyARangeThatItHasExecuted`, `TestOpenSelectionNeedsAQuorumOrFailsOffline`,
`TestAuditWithoutAStateFails`, `TestCleanStopStoresEveryExecutedBlock`.

**Independent check.** The commands work against a replica of 7ebecb2. Without a quorum, `export accounts` fails at its timeout, while an executed range and an
earlier day succeed. The changed fixture only supplies the barrier, so its tests are as strict.
