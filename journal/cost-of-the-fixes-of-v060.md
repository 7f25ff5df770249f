# What the fixes of v0.6.0 cost

Several fixes add work to every payment, above all the sync of the audit log. Each build ran three times, alternating with v0.5.0, on one virtual machine with 32 AMD EPYC cores that ran nothing else:

```sh
bin/viewsync-chaos suite --binary bin/viewsync --parts PART --replicas 7 --accounts 300000 --time-scale 0.5 --idle-time 1s
```

| Part | Measure | v0.5.0 | v0.6.0 |
|---|---|---|---|
| `gateways`, at 097d3bda | p50 of batches at 40,000 payments a second, in ms | 16.4, 10.6, 14.2 | 12.3, 11.8, 12.1 |
| | p50 of single payments, in ms | 30.7, 15.9, 24.2 | 17.8, 17.3, 24.4 |
| | CPU time of all replicas for a payment in a batch, in µs | 159, 166, 160 | 171, 171, 164 |
| `gateway-peak`, at 1ff6753a | Thousands a second with equal senders | 618, 813, 782 | 746, 754, 729 |
| | Thousands a second with one busy firm | 771, 819, 792 | 797, 817, 778 |

Other tenants of the host delayed the first and third runs of v0.5.0 in the part `gateways`, and the third of v0.6.0. In the quiet pair, the median latency rose by 1.2 to 1.4 ms and the CPU time by 3%.
The median peak fell by 5% with equal senders, which is inside the range of v0.5.0, and did not change with one busy firm. Nothing was measured with 31 replicas or between machines.
