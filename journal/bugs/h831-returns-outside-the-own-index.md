# H831: returns by position timed out if the own index lacked their originals

- **Found by** an independent test of the clients.
- **Symptom.** A file of 1,000 returns, each with its original in another block, never got an outcome: inherited originals at round trips of 20 ms, and expired ones at 45 ms.
- **Cause.** The gateway asked the replicas about each block, four at a time. That took over its 10 s, and each retry began again.
- **Fix.** Positions are also looked up in the complete indexes of predecessors. A block between two expired ones is expired without a query.
- **Tests.** `TestInheritedOriginalNeedsNoBlockRead` and `TestExpiredOriginalsNeedNoQueryForEachBlock` fail without the fix. On real processes, the two files got all outcomes in 11 s and 1 s (one run each).
- **Cost.** One search of each predecessor's index for a call with a position that the own index lacks.

Positions that name no payment of the member are [H880](h880-returns-of-unknown-originals.md).

**Independent check.** Both tests fail without the fix, and both original cases pass. On real processes, three batches of 180 expired, own, inherited and foreign originals got the right outcomes, and a former owner's partial return was subtracted.
