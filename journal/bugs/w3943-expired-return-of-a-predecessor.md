# W3943: a predecessor's expired return of protocol version 2 paid back a later payment (fixed)

- **Found by** a search of the code for guards that omit the member's predecessors.
- **Symptom.** A former member had sent an undated return under protocol version 2, naming its original by an identifier. After the duplicate window and a takeover, the successor resent it, and it paid back a later payment with that identifier.
- **Cause.** The guard against such a resend read only the history of the member's own keys.
- **Fix.** It also reads the blocks of versions 2 and 3 for each predecessor that joined before version 4, and keeps those IDs in a signed file. `gateway.version_2_return_ids` replaces that too.
- **Cost.** In a cluster that began before version 3, such a successor's returns with neither date nor position get 503 until it has read those whole blocks once, as H110 describes for its own.
  Another firm's return without a date or position is refused as `expired_date` if it has one of those IDs.
- **Test.** `TestExpiredReturnOfAPredecessorNeverPaysBackALaterPayment`.

**Independent check.** No new refusal on real replicas that began with v0.2.0 and had its blocks offline. A successor's return with neither date nor position got 503 under v0.5.0 already, also if the successor had joined under version 5, and `version_2_return_ids = []` ended that.
With the blocks online, the resend got `expired_date`, also after a kill, and new returns settled. The build before the fix paid the resend.
