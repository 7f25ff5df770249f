# Bounding the cost of execution by weight

0.8 MB of three-byte "read day" instructions stalled every member for 14 s. Each decoded, checked and hashed the 961 flows of a day, to return a
digest that never changes. Quotas and deadlines count weight, so any load that is cheap to send and slow to execute does the same.

## Options

| Option | Verdict |
|---|---|
| A weight for each kind of instruction | Not built. Ordering would have to decode the application's bytes. Signed batch headers hold the weight, so version 2 could not get it |
| Metering in execution, with a refusal above a budget | Not built. It changes results, so the stall would remain in version 2 |
| Make every load cheap, and measure all of them | Chosen. No result changes |

## Measurements

`BenchmarkCostPerWeight` executes a full quota of each load on an aged state. The figures are multiples of the time of transfers, on a shared 32-core machine
at a load average of 15 to 60: one run of a4ee3aa, and the median of three now, both in version 2. Single runs vary by up to a factor of two.

| Load | a4ee3aa | Now | Change |
|---|---|---|---|
| Read a day with all flows / the open day / every day | 456 / 33 / 60 | 1.5 / 1.5 / 4.8 | Hash only the summary, and cache the digest by date |
| Set a status in a page of blocked accounts | 34 | 1.3 | One byte per account in place of a sorted list, which moved up to 256 kB twice |
| Funding | 14 | 7.7 | No reflection. Keeping records decoded gave 11 to 13 by itself |
| Large replies that evict small ones from 1,024 sessions | 53 | 2.8 | One heap per request in place of one scan per reply |
| Announce / decide a parameter, beside 232 pending changes | 401 / 391 | 7.2 / 2.4 | Build each candidate once per epoch: 15 / 5.6 by itself |
| Propose a parameter / suspension / joiner, with 8,161 keys | 49 / 42 / 19 | 6.1 / 5.4 / 7.2 | Check only new keys for uniqueness |

Only the first row was known. The benchmark finds the shortest instruction of every kind by itself, so a new kind is measured, though not at its worst state.

A signature check alone costs about seven times the weight of its governance request. Those loads meet the bound only because the rate limit refuses all but 128
actions of a quota. A rotation has four signatures for one token, so version 3 charges a token for each: 6.2 became 3.2.

## Wrong guesses

- Sizing the map of all keys in advance left proposals at 19 to 40. A map of only the new keys gave 6.5 to 11, and a filter on their first byte the rest.
- `container/heap` made an empty request that evicts one reply cost 61 ms per MiB, against 33 with the scan. A typed heap on the stack takes 32 to 42.
- Version 3's check of a zone rule made a listing of 928 open motions take four times as long, all under the executor's mutex. A listing now takes that
  mutex for one motion at a time.

## Not bounded by this

The start of an epoch validates every pending change again, and a checkpoint encodes every account status. Neither belongs to one request.
The cost of an uncached day and of a proposal grows with the number of members; only 31 were measured.
