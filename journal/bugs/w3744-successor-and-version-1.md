# W3744: a successor paid a payment of protocol version 1 again

An independent test of the operator's tools found it. A cluster paid under v0.1.0 and was upgraded, and a vote gave one voter's accounts to another. Each resend of the former member's payments of v0.1.0 executed
again at the new owner. The same steps with the data of the four later releases gave the first outcomes.

**Cause.** The index of a former member's undated payments follows the ledger's links. Those cover the partitions, which begin with version 2, so no link leads to a payment of version 1.

**Fix.** The query for the last undated record also returns the last block in which a key of the member executed anything under version 1. The index reads every block up to that one. This changes no rule of execution.

**Cost.** A former member that was active under version 1 makes its successor read those blocks once, so f+1 replicas must have them online.

Version 1 could execute several payments under one ID, and the first fix compared a resend only with the last of them. The successor now compares it with each.

**Tests.** `TestSuccessorRepeatsAPaymentOfVersion1` and `TestSuccessorRepeatsEachPaymentOfVersion1WithOneID`.
