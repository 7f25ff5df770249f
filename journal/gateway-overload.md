# A gateway after an outage

## Problem

During an outage, a firm's pool grows to one connection for each waiting caller. Above 4,096 the gateway closed new connections
without an answer. The callers redialed, which took all of their CPU time, and so they never worked off the backlog. Much of that
time is `connect`: 26 to 36% in two profiles of a redialing caller.

`BenchmarkRecoveryFromAnOutage` reproduces it: 4,800 single payments a second from 15,000 callers, who retry after 100 ms. The callers
need to be confined to 4 cores. With 32, a4ee3aa recovered in 6 s, although it left up to 356,000 attempts unanswered.

## Design

- The limit is what the other listeners leave of the open-file limit, within a quarter of the memory. With the systemd unit's
  65,536 files and 5 GiB, 15,000 connections stay open and nobody redials.
- Near the limit, a new connection serves one call. Nearer, it gets 503. So slots keep turning over while every other call waits.
- A full listener leaves new connections in the accept queue. It evicts one only if the kernel shows that it has been silent, which
  includes its time in that queue.
- Go's HTTP client dials ahead of its need, and the header timeout of 5 s closed such connections as they were being used. It is now the idle timeout.
- A retried lookup or account call added an instruction each time, and a retried payment scanned the whole queue. An ended call now
  withdraws its unsent instructions, unless they are payments.

## Result

Four replicas shared 4 cores and the callers had 4 others, on an otherwise idle 32-core AMD EPYC virtual machine that ran the four rows
side by side, on tmpfs. Its 20,000 open files give a limit of 13,800, so the callers exceeded it. Runs alternated.

| Outage | a4ee3aa: unanswered; no run recovered in 40 s | Recovery, s | Unanswered | Peak memory, MB |
|---|---|---|---|---|
| Restart after 15 s | 252,000–308,000 | 8, 7, 7 | 1,024, 178, 223 | 415–535, from 210–224 |
| Restart after 53 s | 161,000–263,000 | 13, 15, 13 | 676, 101, 149 | 482–543, from 208–216 |
| No quorum for 15 s, TLS | 243,000–291,000 | 20, 10, 8 | 0 | 812–855, from 305–312 |
| No quorum for 15 s, one connection per caller | 789,000–966,000 | 6, 4, 11 | 0 | 548–569, from 244–252 |

The unanswered attempts of a restart include the calls in progress at the kill. The rest were not traced; 15,000 simultaneous dials
exceed the accept queue of 4,096. The cost of the design is memory: 25 to 55 KB for each further connection.

Recovery needs spare CPU time. On a shared machine with a load average of 55 to 129, neither version recovered within 40 s in the second
or third row.

## Options far above the limit

With 8,192 open files the limit is 4,800. No quorum for 15 s; three runs with a pool and three with one connection per caller.

| Option | Recovery, s | Unanswered |
|---|---|---|
| Evict after 1 s of silence | 12–24 | 48–16,692 |
| **Evict after 5 s** | 10–22 | 0 |
| 5 s, and `TCP_CORK`, so that the FIN travels with the answer and the caller keeps no port in TIME-WAIT | 11–21 | 0 |

One second was a wrong guess: a caller that is short of CPU takes longer from dialing to sending. So was pacing the surplus
connections to 1,000 a second. In two runs on a busy machine it cut the redials to about a third, but calls timed out after 30 s, or
were reset, before they were answered.

Callers that abandon each attempt after 1 s redial whatever the gateway does. On a busy machine they recovered in 22 s in one run, and
not within 40 s in one in which they shared their cores with the replicas. They should set `timeout_ms` below their own timeout.
