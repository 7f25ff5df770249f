# Lost requests kept the fetch window closed

**Found by** a search of new simulator seeds. In 11058146 and 11076868, a replica had a target that its peers held, and had not fetched it 10 s after the heal. It was not shown on real processes.

**Cause.** Requests to more than f reachable peers were lost, so they filled the window until their loss timeout. Since [R20](r20-expired-requests.md), that timeout follows the
measured rate, which the same losses had lowered: it was 39 and 19 s. The replica sent no request meanwhile, so nothing could show that the link was idle.
Release 7ebecb2 has R20 instead: it takes every request for lost after 1.5 s.

**Fix.** While every request in the window is overdue, one more, a probe, may be sent. The next follows its response, or its own loss timeout at the lowest rate.
Unanswered probes thus add at most 26 KB/s for each of the two priorities that send them. The seeds converge 0.4 and 0.2 s after the heal.

| Option that was not built | Reason |
|---|---|
| Cap the loss timeout | That is the cause of R20 |
| Expire the requests of finished jobs early | It does not cover lost requests that are still needed |

**A wrong guess.** The target was older than the newest checkpoint, but its choice was not at fault.

**Cost.** In the link model, 6 MB were fetched in 48 settings from 0.24 to 6 Mbit/s. One, at 0.24 Mbit/s, took 8% longer, and no other more than 1%.
A [lost probe](r961-lost-probe.md) adds to the unanswered bytes: after 11 s of total loss among four replicas, fetching took 4.4 s instead of 0.06 s.

**Tests.** `TestLostRequestsDoNotKeepTheWindowClosed` takes 22 s of simulated time without the fix, against a limit of 4 s. `TestUnansweredProbeDelaysTheNext` checks the rate of probes.

**Independent check.** Its tests fail without the fix. On real processes behind 0.5 to 2 Mbit/s, all 24 rejoins ended, as on 650c5e0. At 1 Mbit/s they fetched 498 KB of duplicates instead of 171,
and took 19.2 s instead of 16.5, or 14.6 s instead of 18.0 with a second cut, in four runs each on a busy machine.
