# The Promela model

Signed statements are sets, the liar has signed everything, and a block exists from its first correct PREPARE. Even so, no
configuration with two views and three blocks finished in 150 s. Two reductions cut the two-epoch configuration from 7.7 million
states to 316,000: a replica adopts a certificate only when a rule needs it, and interchangeable replicas start in order.

## It found a bug

1. R claims the genesis block for view 2, to the liar alone, and loses its disk.
2. Block X, with R's nonce, is prepared in view 1. A sends COMMIT.
3. The liar starts view 2 from R's forgotten claim and B's. Block Y, with the same nonce, commits.
4. R completes its recovery, because its tip has the nonce and so does its highest certificate: X. It is still in view 1, and commits X.

The code had the same rule since the first release. It needs R to have Y's commit without the header of any later certificate, and X
to be longer than Y, beside a liar and a lost disk at n = 4, which is more than f faults. No seed had reached it. Recovery now
also needs a certificate of at least the tip's view, and the old rule is a planted bug.
