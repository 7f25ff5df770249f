# R1201: faulty leaders kept the timeout of a voter's absence

Partly fixed. **Found by** [an independent review of timing](../timing-review.md). All figures are simulated, with one seed.

**Symptom.** While a correct voter was away, f others withheld their votes, and the timeout doubled. After its return a faulty leader still had the long timeout. The bound for a payment is 4.83 s.

| Case | v0.5.0 | Now |
|---|---|---|
| Ten censors, of which the first has three doublings | 5.94 s | 4.20 s |
| The same, and the sixth has them | 5.94 s | 4.28 s |
| Seven doublings, and a proposal that a restarted voter refuses 6 s after it was made | 28.5 s | 2.78 s |
| The same, with a proposal whose time is old from the start | Not run | 8.80 s, and 0.91 s since [the second fix](#the-second-fix) |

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

**Tests.** `TestPaymentBoundHoldsBehindTenCensorsAfterAnAbsence`, `TestLeaderGainsNoLongTimeoutByAStaleProposal` and the script `recovery.txt` of `pacemaker`.
With every extended view restricted, as if returns were feigned without limit, the simulator's tests of hidden, slow and distant voters still passed.

## The second fix

| Case | Before | Now |
|---|---|---|
| A proposal whose time is 5.5 s old from the start, beside a restarted voter | 8.80 s | 0.91 s |
| Its time is 7 s old, and that voter gets it 2.5 s late | 9.1 s | 3.12 s |
| Ten censors after a second absence, 2 s after the first | 5.94 s | 4.28 s |
| Ten censors after an outage that lost only one voter's votes | 5.94 s | 5.94 s; still open |

**The stale proposal.** A restarted voter accepted a time for 10 T, but a slow voter's PREPARE may take 16 T. So the followers had to keep waiting for a block that might already be refused, and counted those 16 T from its arrival.
Wall clocks now validate a time for 18 T, which is within the promised 20 T. A correct leader's time is at most 0.7 s old, so the wait can end exactly when a refusal becomes possible.

That alone let wrong clocks end the wait. One slow clock and the Byzantine readings make every time look old, and beside a voter with writes of 3 s ten payments took 162 views in place of 18.
The 16 T from the arrival therefore return once the proposals of f+1 leaders have become stale early, which faulty leaders cannot cause by themselves.

**The second absence.** Each voter's recovery counted once until the backoff had decayed, which takes 35 s or more after a long outage. It now counts again once the leaders have needed no extension for 3 T.
A feigned return then costs f+1 views once more, but only after the cluster has made progress.

**Cost.** A restarted voter accepts a time of up to 9 s in place of 5 s, as the others do up to 10 s. A restarted voter of v0.5.0 still refuses it after 5 s, and can then add 4 s.

**Still open.** After an outage that no status shows, or that recurs within 3 T, the faulty leader of an extended view has 2.1 s more. Two designs were rejected on paper:

| Design | Why not |
|---|---|
| Extend a leader's own steps only after an extended view has failed beside a fast quorum | Two faulty leaders of successive extended views restore the wait. Requiring f+1 such views takes (f+1)² views before overloaded correct leaders get any extension |
| Count failures beside a fast quorum in every view | While a correct voter is silent, the faulty ones withhold their clock readings or acknowledgments from a correct leader. It then proposes nothing beside a fast quorum, and followers see neither message |

**Tests.** `TestPaymentBoundHoldsForAProposalThatIsStaleFromTheStart`, `TestWrongClockDoesNotEndTheWaitForAHiddenSlowVoter` and `TestPaymentBoundHoldsBehindTenCensorsAfterASecondAbsence` each fail without their rule.
The two tests of a proposal that is 6 s old gained a case that arrives at an age of 9.5 s, because the voter now accepts the first. `TestPaymentBoundHoldsBehindTenCensorsAfterALossOfVotes` is an expected failure.
