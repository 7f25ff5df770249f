# Slow recovery after an outage or a lost disk (open)

Known from the project's own measurements, in [the entry on overload](../gateway-overload.md) and [the checkpoint page](../../docs/performance.md).

## Many retrying callers

`BenchmarkRecoveryFromAnOutage/restart/pooled` ran with an outage of 53 s. Its 15,000 callers and four replicas shared three cores of a busy machine. One run each:

| Build | Recovery, s | CPU time of the callers, s | Refused | Unanswered |
|---|---|---|---|---|
| 7ebecb2 | 33 | 220 | 2,190 | 193 |
| With fences and timed reads | 31 | 229 | 1,378 | 561 |

Neither run exceeded 40 s, and neither collapsed: the backlog fell at an even rate, with about 13,000 payments a second answered. The callers took three quarters of the cores' time over the whole run.
A backlog of 254,000 payments drains at the service rate less the 4,800 a second that keep arriving, so with no spare CPU time no admission rule
bounds the recovery. Only a lower cost for each call would shorten it. One real source of backlog was [fixed](h13-retries-fill-the-backlog.md).

## A lost disk

Nothing was changed. Without a standby or a checkpoint, a firm of 12,000 payments a second reads seven days of them from history, about four hours at the measured rate.
A default location for checkpoints would not help, because the default layout has only the disk that is lost. With a checkpoint, the extrapolated 200 s were not measured again.

No rebuild from history can take two minutes. A gateway may sign an ID only once it knows that none of the window's 7.3 billion payments holds it, and replicas keep no index of IDs, so it must read each one.
A link of 1 Gbit/s carries 15 GB in two minutes, which is 2 bytes for each payment. A replicated index of IDs would avoid the read, but is a new part of every replica's state.

`TestEstimatedRebuildOfTheBusiestFirmTakesAtMostTwoMinutes` is expected to fail. It checks the estimate, and runs no rebuild.
