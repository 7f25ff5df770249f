# Independent check of the new view timeouts and fetcher

A model that wrote none of that code checked three things: whether known issues rightly became stated bounds, whether changed tests are as strict, and whether
peers can break the new mechanisms. Figures are from the simulator with one seed, unless stated. "Before" is commit 0871d64b, which has the behavior of v0.4.0.

## Proposed bounds

The arguments for the first four are in [a separate entry](inherent-timing-bounds.md).

| Issue | Verdict | Reason |
|---|---|---|
| R272 | Stated bound | A correct leader with equal turns causes the same wait. The limit follows from the constants and the backlog, and the timing page of v0.4.0 had that exception |
| R273 | Stated bound | Any finite limit on silence has a stall that exceeds it. The new test also limits the view changes and every wait |
| R271 | Known issue | The argument shows only that some disk is too slow for any fixed bound. Its leader withholds a certificate; the test's leader omits the payment, which followers can see. At 8 MB/s the same flood without censorship costs 1.7 s, against 11.6 s, and [a removed rule](bugs/r271-saturated-disks.md) reached 3.9 s. The new limit follows the write delay that the censor causes, and came to 33 s |
| R12 | The false claim is fixed; the rest is known issue R1201 | A follower must wait long at some point, but not after a voter's first absence, where v0.4.0 did not. That is the price of the fix of R681, so a trade-off |
| R681 | Fixed | The workload and the limit are unchanged |
| R90 | Known issue | The proposed limit of five responses was the measured value. Earlier attempts had reached four and two |
| R601 | Known issue, improved | The proposed test had 2% loss in place of 10%. At 2% the voter votes in 63 of 100 samples, and before in 20. At 10% it votes in 4, and before in 1 |
| R692 | Known issue without BBR | The proposed limit exceeded the promised 10 s, and more connections could meet that promise |
| R512, R680, R976 | Fixed | The workloads and limits are unchanged, or stricter |
| R961 | Known issue, narrowed | Its test passes with a stricter limit. See R1202 for the remainder |

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestCorrectLeaderKeepsItsViewBesideAVoterThatPausesPeriodically` | Its 2 s counted from the last admission, not from the submission | The old form was wrong: it counted permitted refusals, and failed 5 of 30 seeds before. But a retry could move the last admission. It now counts from the first, which holds for all 30 seeds, before and now |
| `TestTimeoutRecoversAfterTheQuorumReturns`, `TestPaymentBoundHoldsAfterTheSecondAbsenceOfAVoter` | Byzantine voters also withhold certificates. The first has other leaders and heals at a longer timeout | As strict. The limits are unchanged |
| Two unit tests of the suspended backoff, two of the remembered payload delay, and one of the old probes | Deleted | Their mechanisms are gone. No test had shown what the suspension prevented; the tests of R1201 do |
| `replaceEveryVoter` | The set-up forces a backfill | As strict |
| Tests of retired members and of a full request queue | They allow empty refusals | As strict. A response with any data still fails the former |
| `TestLiveRequestIsRepeatedUnlessItsResponseIsArriving` | The larger response now shows progress | It follows the new rule. A large and silent request is now repeated |
| Tests of clocks, key rotation and version agreement | Expected failures became assertions; offsets and versions follow new rules | No limit, timing or seed was relaxed |

## Findings

| ID | What happens | State |
|---|---|---|
| R1200 | One of four voters is absent for 28 s. The faulty leader then sends it an invalid block, and the others a valid one. A payment waited 31.8 s; before, it met the bound. The voter ignored the relayed valid proposal, so it never broadcast the equivocation | Fixed: 0.3 s |
| R1201 | After one absence of 15 s, ten censors hold a payment for 5.9 s; before, 3.8 s. A leader that keeps a proposal which a restarted voter refuses as stale holds it for 28.5 s; before, 0.03 s | Open |
| R1202 | One peer that sent a response byte by byte kept all later lost requests from being abandoned. In the link model, a fetch of 0.7 s had not ended after 5 minutes | Fixed by probes. Their interval grows, so after 120 s of silent loss beside such a peer, the fetch paused for 14 s. Only a server of v0.4.0 loses requests silently |
| R1203 | Incomplete frames from f peers and one retransmission made a link count as full, which excused a leader's whole wait. At 0.5% loss on each route, two censors held a payment for 18.6 s in place of 4.3 s | Fixed: only the ticks with a full link count |
| R1204 | Two of seven voters send the leader no batches and answer no lane request, and one of them admits two requests a second. At round trips of 40 ms and 2.4 MB/s, the correct leader is replaced within 8 s, by the deadline or the score. It stays if they answer, or admit nothing | Open. It showed in every seed, with and without loss, before and with the new fetcher. The cause is not traced |

**Wrong guesses.** R1204 was first attributed to incomplete frames at the leader, until the runs without them failed too. A single lossy voter did not show R1203, because it admits little.

## What held

- No way was found for a peer to trigger an invariant assertion. The conditions were compared with the code that sets their state, and 1,500 seeds from 7000001 passed with Byzantine replicas.
- By reading only: forged relayed approvals and drafts are verified on the sender's own goroutine, so they build no queue. Claims are kept once for each member, and reliable frames end at the queue's limit.
- `ci-upgrade` and `mixed-releases-hidden-slow-voter` each passed their one run on real processes beside v0.4.0, with the new fetcher. In the second, the longest wait was 36 s, where [an earlier run](view-timeout-backoff.md#mixed-clusters) had 20 s.

BBR on real lossy links, the log queue and the listener for epoch proofs were not tested here.
