# An hour that stands for weeks

## Problem

Every earlier figure came from a cluster that was minutes old. An hour at 80,000 payments/s is 288 million payments,
too many for the checker of the fault scenarios, which needs an unpruned log.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| How time passes | The test binary wraps each replica's wall clock | A setting, with which an operator could shorten the duplicate window |
| How the checker knows an ID | An ID is the AES encryption of its member and number: random to the outbox, and one bit to the checker | A set of IDs, about 10 GB |
| How an old payment is retried | Its batch is generated again from its number | Keeping samples |
| How a leak shows while processes restart every few minutes | The busiest member is never disturbed | Failing all four |

## Runs

All on one 8-core virtual machine, with the replicas, seven gateways, the load and the checker.

| Run | Result |
|---|---|
| 5 minutes | p99 up to 10 s, with 85 to 100% of the CPU in use. A separate gateway lacked the replica's garbage collector tuning, and now has it |
| First hour, stopped after 28 minutes | 118 million payments and 6.6 million retries without a violation. **A rebuild never ended** |

That rebuild of about 20 million payments took longer than an accelerated day. Its oldest day left the window, those
archive files went offline, and it waited for them for ever, because it kept the cutoff of its start. It now starts
again when a block is missing and the cutoff has moved, and reuses what it has downloaded.

In the same run p99 rose from 2 s in the first tenth to 36 s in the fourth, during that rebuild, and fell to 0.5 s
while it waited. Eight cores are too few for this load: they were about 90% busy without any recovery, so latency there is
mostly the wait for a core. A profile showed no single cause. The busiest gateway spends a fifth of its time on JSON
and a fifth on lookups. Those started 25 goroutines for 100 cached keys and now start none; that gain is not measured by itself.
