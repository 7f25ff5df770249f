# The load generator's cost, and a profile of the peak

## Problem

On one machine, the load generator competes with 31 replicas for 32 cores. At twice the peak of 36bc78e, all processes together may
spend about 50 µs a payment. The generator encoded each payment, decoded it again, wrote JSON by reflection, and built a `net/http`
request for each call.

## Change

16093d42 writes the JSON straight from the generated transfer, and uses fasthttp's request and response types with one reused pair for each
connection. Responses are still decoded by json/v2, so that the check of an answer shares no hand-written parser with the gateway.
An outcome whose status contradicts its reason counts as wrong.

One run of 2 to 3 s, with 4 replicas on 4 shared cores and profiling on:

| Load | Generator, µs a payment |
|---|---|
| Closed loop, 100 payments a call, 115,000 to 120,000/s | 6.3 to 6.4 |
| Single payments at 5,000/s | 83 |

**The earlier generator was not measured beside it, so the gain is unknown.** In the closed loop, decoding responses is 35% of the generator's
time, drawing payments 26%, HTTP 15% and writing JSON 10%. Decoding is the next thing to change.

## The replicas at the peak

The merged profiles of 31 replicas of 16093d42 on 32 cores, with tmpfs and equal senders, over 5 s:

```sh
viewsync-chaos suite --binary bin/viewsync --parts gateway-peak --time-scale 0.5 --data-dir /dev/shm --network proxy --cpu-profiles
go tool pprof -top -cum results/profiles/0/replica-*.pprof
```

| Work | Share of the CPU time, one run |
|---|---|
| Reading and handling peers' frames | 29% |
| Execution | 28%, of which decoding and prefetching are 12 points |
| Ed25519 verification, mostly within the frames | 15%: certificates 8.3, requests 6.5 |
| Gateways' HTTP handlers | 11% |
| Writing frames | 7% |

By leaf function, in two other runs, system calls were 12 to 13%, SHA-256 5%, copies 4% and AES-GCM 2%. So the work for each block, batch and
request still weighs about as much as execution at the peak, and removing every copy would gain 4%. Fewer and larger blocks and requests
under load should gain more; that has not been tried.

## Flow control

The two regimes of `headroom.go` were [replaced later](peak.md). In one run of R9's reproduction on 4 shared cores, the slow replica rejoined after 9.0 s
and three state transfers, which leaves almost no margin to the bound of 10 s.
