# Staged execution and one hash pass

**Problem.** One thread decoded, looked up, settled and recorded each payment, which bounds a catch-up. Every replica also hashed each payment twice: for its
request's signature, and for its partition's digest.

| Decision | Alternative, and why not |
|---|---|
| Workers resolve windows of 4,096 instructions in tasks of 128, while `Execute` settles earlier tasks | The prototype's three barriers leave the workers idle during the serial stage, and it gave up a whole block for one other instruction |
| A resolved payment is stale only after a new directory, or if it named an unknown account and one has been opened. It is then resolved again by the same function | Discarding the window at each opening would let a member multiply the work |
| One worker for every 1,500 instructions, at most two | Not tuned: resolving is about 55% of the profile, so a third would wait |
| From version 5, a request of at least 8 records of one partition is hashed as its first record, the other results and the request's digest | Writing records in parallel: little is left to write |
| The request's header is an opaque trailer `99` of the first result, which `DecodeResult` skips | Five tagged fields would change every comparison of a `Result` |
| A larger index is built on other goroutines, and then catches up in small steps | The rebuild in place paused execution for 580 ms at 30 million accounts (`BenchmarkLongestPause`) |

`BenchmarkBlock`: 3 million accounts, Zipf, compact transfers with envelopes, 4 shared CPUs. **One run each, half an hour apart**, and the decoder of packed
accounts was also changed in between, so the differences are rough. The hash pass was not measured by itself; blocks of 400 use no worker, and come closest.

| ns a payment, elapsed / CPU | Before | After |
|---|---|---|
| Blocks of 400 | 505 / 628 | 461 / 466 |
| Blocks of 10,000 | 549 / 671 | 274 / 551 |

Workers thus cost about 85 ns of CPU time. The roofline is about 270 ns of CPU time.

[The next entry](execution-cache-misses.md) follows the profile from here.

## Reading the log ahead of its replay

The first version (4a79418c) read on the hash queue. The stored schedule `rejoin_2_mbit` then took 10.64 s against a limit of 10 s. The cause was not traced; the likely one is that
the additional events change every later draw of the simulator. The version that is built reads the next span on a goroutine inside the replay's own task, and joins it there. The
simulator sees the same events, only that goroutine uses the store, and the schedule passes. A start without peers, with 3 million accounts and 499 blocks from the HTTP peak of four replicas, took 738, 790, 561 and 849 ms
without it and 535, 488, 612 and 481 ms with it, alternately on four busy cores.
A replay already stops at the next span once a transfer is ready to supersede it.

## The unit of `BenchmarkCostPerWeight`

Workers and the single hash pass halved the elapsed time of a MiB of transfers, so unchanged loads such as fundings failed its bound of 10, with up to 23. The unit then became
fixed work, transfers of version 4 on one core, which take 6 to 7 ms as they did in the release. The bound is unchanged. Against today's transfers, a full quota of the most expensive load costs about 15 times as much CPU time.
That loosened the test, and was undone: see [R1301](bugs/r1301-expensive-loads.md).
