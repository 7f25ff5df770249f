# Single HTTP payments

## Problem

With one payment in each call, 31 gateways on one machine saved 34,000 of 40,000 a second, with a p99 of 2 s.

All figures are from a shared 32-core machine with a load average above 200, on tmpfs.

## Where the time goes

| Share of a replica whose gateway takes 12,000 calls a second | |
|---|---|
| `net/http` outside the handler, with its two system calls | 36% |
| The handler, of which the outbox lookup is 5% and JSON with the body 10% | 32% |
| The scheduler | 11% |
| Signing and storing, in the dispatcher | 4% |

The expected causes were absent: calls already share signed requests, and no call waits for a sync or for the access log. The load
generator spends about 100 µs a call too. With 31 replicas, ordering takes 13 to 15 cores even at 2,000 payments a second.

The generator gives the busiest member 2,048 connections for 11,600 calls a second. Once a call takes more than 176 ms, its
queue grows for the rest of the run, so the reported seconds are mostly that queue.

## Changes

Each run begins by opening thousands of connections. Linux doubles a process's descriptor table on demand, and with several threads
it waits for a grace period each time: 24 to 44 ms here, during which every accept, dial and open waits. Gateways and the
generator now grow the table once, at start.

| 11,600 calls/s to one of four replicas, 3 s, alternating | p99, ms | CPU time of that replica, s |
|---|---|---|
| Before | 19, 79, 54, 68 | 6.8, 6.7, 6.6, 6.9 |
| Fewer allocations, and the root's filters in memory | 46, 21, 49, 33 | 6.6, 6.3, 6.3, 6.5 |
| Also the descriptor table | 16, 21, 20, 18 | 6.0, 6.5, 6.3, 6.6 |

A server other than `net/http` could remove up to a third of the rest. It was not tried.
