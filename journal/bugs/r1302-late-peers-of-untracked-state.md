# R1302: late peers serve nothing of a state whose chunks all change

Open. **Found by** `TestPeersThatReconnectLateServeALongTransferToo`, which 437beb1c had changed to pass if one of 24 seeds did.

**How it showed.** Two of six peers reconnect 0.3 s after the first checkpoint. The state has 32 untracked chunks, and every block changes all of them. Both late peers served a chunk under 3 of 16 seeds.

**Cause.** A move to a later checkpoint discards what was requested, and [R690](r690-late-peers-restart-a-download.md) limits that to a sixth of the download. The first window already has two chunks for each of four
holders, which is a quarter, and the later manifest arrived 1 s after it. The ledger's balances are tracked, so their chunks become the bases of differences and are not discarded.

**No fix was built,** because the move gains nothing here. The four transfers that moved took 5.9 to 7.0 s and fetched up to 22% more; the twelve others took 4.8 to 8.1 s, with a mean of 6.1.

**Test.** It again requires that both late peers serve, now under each of 16 seeds, and is expected to fail.
