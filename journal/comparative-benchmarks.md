# Benchmarks that resemble use, and delay without netem

## Problem

The headline figures came from trial transfers, which skip the gateway, or from undated payments. Nothing measured a gateway's CPU time per payment, the
peak with one busy firm, or that firm's own latency, and comparing two builds took shell scripts. Scenarios could lose packets but not delay them, so the
rejoin at 100 ms and 1% loss (R1011) had no test on real processes.

## Decisions

- **One generator drives both builds.** `suite --baseline-binary` alternates part by part. Each executable writes its own cluster files, because v0.4.0 refuses
  format 5. Each build's own `bench` would have compared undated with dated payments.
- **A gateway's cost is a difference of two processes:** its replica's CPU time less a follower's, in a cluster of four in which one member pays. That needs no
  profiler, so it works on any release. A repeated payment is the same load again, with a fixed seed of the IDs.
- **A peak has a lag column.** The fastest 21 replicas can outrun the rest, and a rate that ten cannot follow is no peak.
- **Delay is a TUN device for each distant replica.** The kernel that we test on has no netem. A tc filter redirects the replica's packets to the device, and
  the runner writes them back when they are due. A TCP relay was not an option: it acknowledges at once, which hides congestion control, the subject of the test.
  The loopback device and the delay lines share one block of filters, so caps still apply to delayed packets.
- **"Stays caught up" is at most 2 s** behind or without a vote. The bound was fixed before the first run. The rejoin's own 250 ms is less than one retransmission at a round trip of 250 ms.

## Wrong guess

`bench` first learned of removed members from the epoch proofs in the members' directories. Its test then failed in 3 of 8 runs on a busy machine, most likely because replicas write
those proofs in the background. It now asks the replicas.

## First results

docs/performance.md has the tables: the gateways at 2d5a7ef6, before the new fetcher, and the links with that fetcher, before its last change of the deadline.
In the three runs on a quiet host, single payments had a p99 of 1,458 ms with v0.4.0, and 1,928 and 2,032 ms with this build, although a gateway's cost did not rise.
That may be noise in an overloaded system, or the cost of BBR; it was not isolated.

Of the 18 link scenarios, 13 pass, against 7 with v0.4.0. In three of the four that fail at 250 ms, the replica was active and voting after 10 s, but 140 to 250 blocks behind.
One retransmission takes longer than the 250 ms that the definition of a rejoin allows, so no replica that follows over a lossy TCP connection of that length may be able to meet it. That is a guess.

The table that these replaced compared v0.4.0 ("this version") with v0.3.0:

One machine with tmpfs, `bench --gateways` for 12 s at the standard load and then 6 s at the peak, in five runs that alternate with release 7ebecb2.

| Measure | This version | 7ebecb2 |
|---|---|---|
| p50, ms | 13.7 (13.5–16.8) | 12.9 (12.5–17.4) |
| p99, ms | 22.8 (21.1–27.6) | 19.9 (18.7–33.7) |
| Peak, thousand/s | 261 (223–278) | 299 (191–311) |
