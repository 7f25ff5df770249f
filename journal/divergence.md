# Divergence

**Problem.** A replica whose application gave other results stayed available until the next checkpoint, and then exited at every start.

| Option | Verdict |
|---|---|
| The result chain in block headers or votes | Not built: voting would wait for execution, or the leader would need a rule for how far it may trail |
| Frequent state roots | Also finds changes that no result shows, but costs every replica about 5% of a core; see [state transfer](state-transfer.md) |
| The result chain in statuses | Chosen: 32 bytes, no signature, and a comparison every 0.1 s |

The verdict needs f+1 voters that differ from this replica, not f+1 that agree with each other. With a random application no two replicas
agree, and all of them should stop. A diverged replica keeps reporting its chain, or the last f would never learn.

Nothing is stored about the verdict. If every replica diverges, the cure is a corrected application and a restart, and a stored mark
would invite operators to delete all copies of the history.
