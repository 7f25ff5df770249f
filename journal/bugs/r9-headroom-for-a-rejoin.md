# A slower replica did not rejoin at the peak

**Found by** an independent test of progress. A replica with a third of a core restarted under a closed-loop load of 410,000 to 510,000 payments a second, and was still `syncing` after 25 s.

**Cause.** be0d8d6 had removed [the rule](../protocol-design.md#headroom-for-a-rejoiner) by which origins admit less for a peer that is behind, and its three tests.
That replica executes 100,000 to 200,000 payments a second. Receiving the live batches also stretched the loading of its state to 8 s.

**Fix.** The rule and the tests are back, with the same assertions. It was not enough, so a voter that has just returned and is still behind after 1.5 s lowers the whole cluster to
5 MiB/s, which carries the standard load. That claim cannot be verified either, so each voter has a budget for it.

| Variant; seven shared cores of a busy machine | Rejoins, s |
|---|---|
| No rule | Over 25, twice |
| The old rule | 4.6, 14.5, and over 25 three times. It barely lowered the rate: two members took turns at having nothing pending, which exempted them |
| Exempt only members below an equal share | Over 25, four times. Half of the peak is still more than this replica executes |
| 8 MiB/s for a late rejoin | 8.3, 8.6, and over 25 twice |
| 5 MiB/s, for up to 10 s after the return | 3.6, 4.8, 5.3, 7.4, 7.6, and over 25 once, when the limit ended first. With a slow disk, 6.5 and 6.6 |

The limit now lasts for up to 15 s. An early version took 250 ms of silence for an absence, which a starved replica often exceeds.

**Cost.** Only above 12 MiB/s, about three times the standard load. One faulty or slow voter can halve the peak, as flooding liars already could. It can also hold the cluster at 5 MiB/s
for 30 s, and then for a sixtieth of the time; ten can for a sixth. A rejoin of under 1.5 s costs nothing.

**Limit.** A replica that cannot follow half of the load falls behind again after it has rejoined.

**Tests.** Those in `headroom_test.go`, and `TestVoterCanClaimALateRejoinOnlyAfterAnAbsenceAndRarely`.

**Independent check.** The budget bounds the time as stated. The rate does not hold [beside a flood](r172-headroom-beside-a-flood.md). The original case was not run again.
