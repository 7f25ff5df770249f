# A standby that was cut off counted as caught up

Found by independent tests of the gateway and of monitoring. `stops_payments` stayed false while the standby reached no replica, or while its member's replica was cut off
from its peers, although it lacked every payment since.

"Caught up" meant that no reconciliation was overdue, and without news none began. The news came from a poll of one replica, the member's own first, which claims to have
caught up even without a quorum.

The poll now takes the answers of f+1 replicas, and any newer one starts a reconciliation. They need not agree, which under load they rarely would. A standby is caught up only for 3 s after
a poll or a reconciliation has found its outbox complete. An ordered read would be stronger, but would add blocks to an idle cluster.

Each gateway sends f+1 small queries twice a second instead of one. They rotate, so it keeps a connection to every replica.

`TestStandbyFollowsHistoryBesideAStaleOwnReplica` and `TestGatewaysThatReachOneReplicaAreNeitherReadyNorCaughtUp` fail without the fix.

**Independent check.** With three of ten replicas paused, including the member's own, the standby stayed caught up. `pollCount` now counts one replica's queries, as a poll has several; the old count was inapplicable.
