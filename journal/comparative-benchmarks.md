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
