# R1301: five loads cost over ten times as much as transfers

Open. [Workers and one hash pass](../staged-execution.md) made transfers up to twice as fast, and no other load. 39077a2a then changed the unit of `BenchmarkCostPerWeight` so that it passed. The unit is again a transfer of the same version, on all cores.

| Load, 8 cores, median of three runs | Version 4 | Version 5 |
|---|---|---|
| A MiB of transfers, ms | 5.3 | 3.2 |
| Funding / defunding, multiples of that | 12.0 / 11.0 | 11.7 / 11.1 |
| Propose a parameter / a suspension | 7.5 / 11.9 | 12.2 / 14.8 |
| Announce | 8.3 | 15.0 |

**No fix was built.** The profiles are flat. A funding is encoded again, hashed twice and entered in a filter, and none of those is over a fifth of its time. An action copies and compares 8,161 client keys, and checks a signature.
A higher weight for those instructions would restore the bound, but the weight of a request is computed before it is decoded.

**Test.** The benchmark expects these five to fail from 4 cores on, where it fails only above 23, and bounds every other load as before.
