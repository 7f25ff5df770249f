# R690: late peers restarted a download over a full link

**Found by** a review of the fix for [R340](r340-late-peers.md), which caused it, in simulation. It was not shown on real processes: the ledger's balances are tracked chunks, so it needs a state of mostly untracked chunks that keep changing.

**How it showed.** Behind 4 Mbit/s, a rejoiner fetched 5.4 to 5.8 MB for a state of 4.2 MB, and took 13.3 to 14.2 s in place of 10.4 s.

**Cause.** A move to a checkpoint with more holders could discard up to a third of the download, on the assumption that the rate grows with the holders. On a full link it does not.

**Fix.** A move may discard at most an estimated sixth of the download. One of 20 simulated cases with untracked chunks still fetched over 1.2 times the state (1.24), against ten before.

**Cost.** With such a state on a lossy link, some useful moves are left out: at 1.5% loss the mean of 16 runs rose from 5.9 to 6.2 s, and single runs by up to 1.5 s. Twenty cases with tracked chunks did not change.

**Test.** `TestLatePeersDoNotRestartADownloadOverAFullLink` fails without the fix.

**Independent check.** The test fails without the fix. The new condition was not exercised on real processes.
