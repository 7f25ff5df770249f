# W3741: a successor paid again just after the upgrade

An independent test of the operator's tools found it. Under v0.5.0, a participant sent an undated payment and was removed, and its accounts went to a voter. The voters were then upgraded one at a time.
Ten seconds after version 6 had activated, the voter's gateway settled a resend of that payment, which was older than the duplicate window. After a restart, it gave the first outcome.

**Cause.** Replicas of v0.5.0 lack the query for a former member's last undated record. The gateway took their refusal for an index that is complete and empty, and checked that again only once a minute.

**Fix.** Such an index is no longer complete. Payments go ahead without it only while the gateway knows no version above 5, and it asks again each second.

**Cost.** One query a second for each former member, while replicas of v0.5.0 answer it.

**Tests.** `TestSuccessorPaysBesideReplicasThatLackTheQueryForUndatedPayments` allowed two minutes for the next query, and now 30 s. `TestNoReplicaOfVersion6CanWaiveTheUndatedPayments` covers the version.
A scripted cluster has no epoch proofs, so only real processes ran the activation itself.
