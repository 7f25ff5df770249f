# How many replicas reply

## Problem

If all 31 replicas answer every session, 49 sessions at 200 blocks a second get about 300,000 TLS messages
a second at K=1. A client needs only 11 matching replies.

## Design

A session starts **wide**, subscribed to every replica, and ranks them by how often they are among the
first f+1. It then goes **narrow**: 14 of 31. It widens when a subscribed replica disconnects, on a
timeout, or when a request has had a first reply but no confirmation for 20 ms. Each replica keeps its
last 2 MiB of replies for late subscribers, so widening costs one round trip and no resend. A liar could
be fast while wide and silent while narrow, so the wide period doubles, up to 64 s.

My first ranking counted only the first f+1. With steady speeds exactly 11 replicas scored, and the model
test found two liars among the three slack replicas. A late matching reply now breaks ties.

## Measurements

`go test -bench 'ReplyCost|ClientPath' ./internal/bench` runs the generator, the clients and 31 frontends
in one process without consensus. Other jobs kept the 32 cores at a load average near 90, which inflates
CPU time. Cores at 40,000 instructions/s, three alternating runs:

| | Narrow | Wide |
|---|---|---|
| K=100 | 1.17, 1.08, 1.06 | 1.59, 1.54, 1.43 |
| K=1, send interval 1 ms | 11.0, 10.5, 10.0 | 12.8, 9.7, 12.0 |
| K=1, no send interval (one run) | 9.9 | |
| K=1, send interval 3 ms (one run) | 8.6 | |

Narrow is the default. It saves 0.4 cores at K=100. At K=1 it saved about 2 cores in two of three runs;
in two of the narrow runs scheduling delays made most sessions widen. I had expected half of the cost to
go. The profile at K=1 has 27% in system calls, 15% in the scheduler, 10% in verification and 6% in
signing. Most signatures were verified singly, because a send interval of 1 ms holds about one request.
The default is now 0.1 ms per replica, at most 3 ms.

The peak of this path is 132,000 instructions/s at K=1 and 3.0 million at K=100 (one run each, send
interval 1 ms). Generating an instruction takes 0.65 µs. 10,013 idle connections took 18 KB each in a
frontend, and 1.7 ms of CPU each to accept.

A first version of the benchmark delivered each submission as a block of its own. It reported 12.5 cores
narrow and 15.8 wide, but also woke 31 routers 10,000 times a second, which no replica does.

## Not settled

- The effect on latency. The 11th reply of 14 is later than the 11th of 31. On 31 real replicas at K=1 and
  10,000/s, alternating runs differed more from one minute to the next (p99 of 0.6 to 2.5 s) than between
  the two settings. `bench --subscribe-to-all` repeats the comparison.
- The sessions of one client rank replicas separately. One common set would let a replica answer them in
  one write: 31 writes a block instead of up to 49 under the standard load.
