# Gray failures

## Problem

One slow disk among 27 healthy replicas held p99 at 2 to 4 s, and a leader whose disk hung was never replaced, since
proposing needs no write. When every quorum needed the slow disk, there were seven view changes in 8 s.

## Choice

Peers cannot tell a slow replica from a lying one, and a rule by which they demote it is a weapon for liars. So the
replica judges itself, against the rank of a quorum that does not include it. Without such a quorum it is needed, and
stays. A degraded replica refuses requests, which moves its own firm's sessions at once, and hands over the lead.

For the needed disk, in a simulated cluster of seven with writes of 0.4 to 0.9 s and two flapping replicas:

| Change | Effect |
|---|---|
| The quorum's write delay counts only peers that are reachable now, and decays instead of dropping | Not measured alone |
| An expired deadline restarts once if no quorum was voting | Not measured alone |
| Both, with four write delays in a deadline | A false SUSPECT for an overdue batch within 15 s |
| Six, since each pair of writes waits for one in progress | No view change in 40 s |

## Wrong guesses

- Late reports were first counted at all times. A replica that was cut off returned with a SUSPECT.
- The duration of a degradation first included the decay of the write delay. A leader then handed over half a second
  after its disk had recovered, in 1 of 5,000 seeds.
