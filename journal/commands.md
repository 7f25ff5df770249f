# Speed of init, export and submit

## Problem

At ten times the usual size, `init` from a CSV file took 57 s, `export accounts` 42 s and `submit` 10 s.
All three were linear, but far from the hardware, and none kept more than one core busy.

Method: 4 replicas on tmpfs, everything on 8 cores of a machine with a load average of 20 to 50; 3 million
accounts (108 MB of CSV) and 500,000 payments with random IDs. The old build is `f327b27` and the new one
`b8f0692`, run alternately. The new one also has the ledger's huge pages and cheaper signature checks. The
load moves absolute times by up to a factor of two, so trust the ratios.

| Seconds | Before | After | Limit on 8 cores |
|---|---|---|---|
| `init --accounts` | 5.06; 5.23; 4.26 | 2.03; 1.98; 1.93 | 0.4 |
| `export accounts` | 3.81; 3.70; 3.99 | 1.63; 1.47; 1.38 | 0.3 |
| `submit` | 8.91; 8.59; 8.81 | 6.53; 5.77; 6.10 | 1.3 |
| `export payments` | 0.66; 0.50; 0.62 | 0.57; 0.47; 0.53 | |
| `verify` | 1.34; 1.26; 1.33 | 1.16; 1.10; 1.17 | |

The limits are arithmetic on the profiles. `init` must parse (1.2 s of CPU, divisible in principle), hash 135 MB
(0.1 s) and write the copies (0.15 s). `export accounts` is its 2.5 s of CPU on 8 cores. `submit` is about 10 s of CPU in
the command, the gateway and the replicas on 8 cores. The genesis file and the exported CSV are byte for
byte what they were.

## init

Of 1.4 µs a row, 0.58 went to the ledger's index, 0.23 to `encoding/csv`, 0.23 to the balance, which took
the path for `1 234,50`, and 0.10 to splitting every ID at spaces. The file was also hashed once per replica.

| Change | Seconds, three alternating runs |
|---|---|
| None | 4.64; 5.17; 4.77 |
| Parsing overlaps with indexing; plain IDs and integers skip the general parsers; one hash (not measured apart) | 2.15; 2.38; 2.53 |
| Index slots are prefetched, 64 accounts at a time | 1.85; 1.87; 1.81 |

One run at 30 million accounts on all cores took 17.7 s and 3.5 GB. What remains is the one goroutine that
parses, 0.41 µs a row, over half of it in `encoding/csv`. Splitting the file among cores needs to know whether a line break is inside quotes. That was not built, for a command that
runs once in the life of a cluster.

## export accounts

The replica listed a page, sent it, and the command formatted it, each while the others waited. The replica
switched goroutines and allocated for every record, and the command wrote 4 KiB at a time.

| Change | Seconds, one run each, at a quieter time |
|---|---|
| None | 2.31 |
| The replica pulls whole pages; the next page is fetched during formatting; 64 KiB writes | 1.43 |
| Pages are formatted concurrently | 1.30 |

Now the listing and the transfer of a page, which still alternate, are the limit: 0.19 and 0.13 µs an account.
Packing many accounts into one record would remove an allocation for each, but changes the query's format.

## submit

One batch of 10,000 is at the gateway at a time, so the rate is the inverse of everything that a batch waits for.

| µs a payment, from profiles | Before | After |
|---|---|---|
| Validating the file first | 0.7 | Somewhat less; it shares the parser's shortcuts |
| JSON in the command | 1.6 | Overlaps with the call |
| JSON and instructions in the gateway | 1.9 | The same |
| Outbox lookups | 2.9 | 1.3, divided among 4 cores |
| Outbox writes | 1.7 | The same |

Lookups and writes mostly wait for cache misses in the skip list of Pebble's memtable. Two guesses about that
were wrong (`BenchmarkNewPayments` of 446c0b1, a million payments, µs for a lookup and a write):

| Variant | Two runs |
|---|---|
| Chosen | 4.7; 5.1 |
| Each commit sorted by ID | 5.5; 6.2 |
| Sorted, and a memtable of 4 MiB in place of 16 | 5.1; 5.9 |

The next step is several batches at the gateway at once. That needs a way to order separate HTTP calls, so that a
batch cannot overtake one that was refused or lost, and was not built.
