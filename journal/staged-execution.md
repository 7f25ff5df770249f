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

## Not done

- **An index keyed by packed accounts.** Unpacking, hashing and loading records are about 30% of the remaining profile. A second index would add 16 to 43 bytes
  to an account and lengthen the start.
- **Reading the log ahead of its replay** was built and is not merged. The stored schedule `rejoin_2_mbit` took 10.64 s in the one run with it, against a limit of 10 s.
  The cause was not found.
