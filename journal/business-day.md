# The business day, liquidity and returns

The ledger could not say what happened on a day, and money could neither enter, leave nor be returned. None of that was to slow a transfer.
All timings come from a machine with a load average near 40 on 32 cores. Options without a number were rejected by reasoning, not built.

## The transfer path

A transfer now also tests two bits of a bitmap, and adds to one cell of a matrix and two sums. `BenchmarkTransfer`, 3 million accounts, requests of 100,
30 samples each, old and new side by side: medians of 475 and 501 ns, ranges 426–564 and 440–590. A profile of 20 million transfers took 13.94 and 13.99 s of CPU.
So the cost is between 0 and 5%, and this machine cannot resolve it. The benchmark has one member and no blocked account, which flatters both structures; at
31 members the matrix is 23 KB and the bitmap at most 375 KB.

| Place for an account's status | Verdict |
|---|---|
| Spare bits of the record | Free to read, but one block would dirty a 600 KB chunk that is otherwise immutable, and force a rebuild of the index at a restore |
| A byte per account | Two more cache misses per transfer, and 3 MB in each snapshot |
| **A bitmap in memory over sorted lists** | Snapshots grow only with restricted accounts |

The first encoding grew its buffer by appending: the pause of a capture was 0.78 ms with a year of days, and 8.3 ms with a million closed accounts. Allocating
from the previous size gave 0.20 and 4.4 ms. Separate, shared chunks would remove the rest, should millions of accounts be closed.

## The close

- **No close instruction.** Whoever had to send one could be down. The first request whose block time is past the close ends the day before its own block.
  Gateways order a read when a close is overdue, but the figures do not depend on who does or when.
- **Missed days are derived,** not stored, so a long halt or a jump of the clock costs one step.
- **The day is a monotonic function of time.** The local date alone goes back when clocks do, so it is the maximum of that and its value just before the last change of offset.
  The close time is found by bisection on that function, since `time.Date` leaves skipped and repeated times unspecified.
- **The schedule is replicated state.** It began in the cluster file, which an upgraded cluster cannot change; it would have closed at midnight UTC for ever.
- **Signatures are receipts** of a read that returns the day's digest. That needed no new statement, and reissuing under new keys came with it.
- **Turnover has 128 bits.** Balances fit in 63, but a member can pay itself the same money until any 64-bit sum wraps.
- **Short days** for tests are a schedule of their own. Shifting clocks would not have exercised the gateways' timers.

## Returns

The ledger would need an index of all payments to enforce the limit, so the paying session does. A return is an ordinary record in its outbox, with one more
key, the original's position. The proof that the outbox is complete therefore covers the sum, through failover and rebuilds, and there is no counter to keep in step.

Returns were first to be undated, so that any payment could be returned. One return would then have made every rebuild of that member's outbox read back to it. Dating
a return with its original's business day instead makes the ledger refuse it exactly when earlier returns may have been dropped. The price is that the duplicate window limits returns.

The index of incoming payments only maps an ID or UETR to a position, so it needs no proof. It reads every member's payments, about a million a second,
and is therefore built only in gateways that use it. Its first build is the worst remaining gap: extrapolated, 7 hours for a week at 40,000 payments a second.
Replicas that filter history by payee would cut the transfer, but would still read every block.

A retry can find that its original has become ambiguous or has left the index. Answering "rejected" would be wrong for a return that settled, so a failed
lookup falls back to the record of the return's own ID.
