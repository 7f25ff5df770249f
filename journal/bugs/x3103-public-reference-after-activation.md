# X3103: a gateway delivered public references long after the activation of version 5

Found by an independent test of suspected leaks.

**Symptom.** A gateway was cut off under version 4 with payments in flight. When its links returned, 5 s after the activation, 20 of 24 payments had a public reference.

**Cause.** A payment is encoded once. Its session sent the signed request again after any outage.

**Fix.** Under version 4, the term ends as soon as the gateway is connected to fewer than f+1 voters. That closes its session, and a silent connection is already reset after 3 s, which discards what
the kernel still holds. The next term confirms the version before it signs.

**Test.** `TestDisconnectedGatewayEndsItsTermUnderVersion4`.

**Cost.** One more claim after such an outage, and only under version 4.

**Rejected.** Ending the term when no reply arrives for some time. That would also end it in every slow period, in which the replicas hold the requests already.

**Limit.** A request that was signed before the activation and has left the gateway cannot be recalled.
