# R1201: faulty leaders kept the timeout of a voter's absence

Partly fixed. **Found by** [an independent review of timing](../timing-review.md). All figures are simulated, with one seed.

**Symptom.** While a correct voter was away, f others withheld their votes, and the timeout doubled. After its return a faulty leader still had the long timeout. The bound for a payment is 4.83 s.

| Case | v0.5.0 | Now |
|---|---|---|
| Ten censors, of which the first has three doublings | 5.94 s | 4.20 s |
| The same, and the sixth has them | 5.94 s | 4.28 s |
| Seven doublings, and a proposal that a restarted voter refuses 6 s after it was made | 28.5 s | 2.78 s |
| The same, with a proposal whose time is old from the start | Not run | 8.80 s; still open |

**Causes.** v0.4.0 ended the extension at a voter's return. That was removed because feigned returns cost f+1 views each beside a hidden slow voter ([R681](r681-feigned-recoveries.md)).
And only the leader applied the rule that abandons a stale proposal, so a faulty one could ignore it.

**Fix.**

- A follower stops counting a stale proposal as a wait for the quorum when a correct leader would have handed over. This reads no peer's claim.
- A voter's first return restricts the extension, for f+1 failed views, to waits for a quorum. Beside a hidden slow voter those waits recur at each block, so a feigned return changes nothing there:
  the first stable view of R681's test is 10, against 20 before and a bound of 41.

No voting rule and no message changed. A voter of v0.5.0 broadcasts its votes later and relays nothing in such a view, which looks like a slow quorum and gives the old, long timeout.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Votes are broadcast for the whole of a restricted view | R681's test ended in view 60. Its Byzantine voters completed certificates from the broadcast votes, the backoff decayed to 0, the broadcast ended with it, and views failed again. Votes are now broadcast only while a commit is late, which also spares a healthy cluster the traffic |
| The follower checks only the lowest uncommitted proposal | Still 28.5 s. That block was the view's empty first one, and the stale one followed it |

**Cost.** A correct leader that needs over 1.5 T for its own steps, beside a fast quorum, loses one extended view for each voter that feigns a return.

**Still open.** The followers wait 16 T for the PREPARE of a voter whose writes take 3 s, and cannot tell it from a restarted voter that has refused the block. A restricted view could refuse that wait,
but feigned returns would then cost f (f+1) views beside such a voter. A second absence before the backoff has decayed, and an outage that no status shows, still add 2.1 s, as in v0.4.0.

**Tests.** `TestPaymentBoundHoldsBehindTenCensorsAfterAnAbsence`, `TestLeaderGainsNoLongTimeoutByAStaleProposal` and the script `recovery.txt` of `pacemaker`.
`TestPaymentBoundHoldsForAProposalThatIsStaleFromTheStart` is an expected failure.
With every extended view restricted, as if returns were feigned without limit, the simulator's tests of hidden, slow and distant voters still passed.
