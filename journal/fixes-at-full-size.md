# The fixes of rejoin and flow control at full size

**Question.** Since 05b86092, followers suspect omissions, flow control counts deadlines, pushes pause on a full link, and the transport repairs loss. All were tested in simulation or with up to seven replicas.
Do 31 replicas keep their peak, their latency and their rejoin times with them, without a needless view change? One machine cannot answer that, because its cores saturate first.
Ten replicas that are cut off have never been measured on separate machines either.

**Second question.** In the first set, the instant load had a worse p99 with the fixes in three of three pairs, and each of those runs also had more steal time. Is it the build or the hosts?
