# Statements: finding one member's day

## Problem

A statement must take a time that depends on the member's day. The ledger gives the day's range of blocks, which removes
the rest of history. But the links between blocks and the archive's frames follow the *sender*, so a payee's credits could
be found only by reading the whole cluster's day.

## Options

Only the first and the last two were built.

| Option | Result |
|---|---|
| Scan the day | 0.4 µs for each payment of the cluster: by extrapolation, 23 minutes for a day at 40,000 a second. It remains the fallback |
| Link each credit to the payee's previous one, in the result | Exact, but receipts hold the result, so they would show the payer when the payee was last paid. It also lengthens the transfer path |
| Ranges of active blocks in the ledger's state | Needs a bound for each member and day, beyond which it is a scan, and enlarges every snapshot |
| A frame of credits for each member in the archive | Stores every payment twice, and does nothing for the log, which holds the days that most statements ask for |
| A local file of the runs of blocks that book *nothing* for the replica's own member | Replaced. At 40,000 payments/s a block has about 200, so even a member with 1% of them is in nearly every block |
| A local copy of the member's entries, wherever they are at most an eighth of the traffic | Chosen |

Each part of the copy names the blocks that it covers, and any other block is read from history. So a lost write, a damaged frame or a
state transfer costs only time, and the files need no fsync and no repair. Each part also holds the result chain, which f+1
replicas confirm, so the entries of a replica that diverged are not used. The ledger's opening and closing balances check the result.

Limits: blocks that a replica backfills are not indexed, and a gateway without a replica has no index. The stream does not use
the index, because it has no balance to check against.

| 2 million payments, every hundredth to the member; tmpfs, load average near 250; seconds, alternating | History | Index |
|---|---|---|
| `viewsync statement`, 20,000 entries | 1.66, 1.99, 1.91 | 0.18, 0.21, 0.21 |

That index took 1.6 MB, beside a log of 136 MB. The index of incoming payments is now built through it: the first return by ID took
0.23 s for that member, and 8.2 s for the one that received the other 1.98 million. Building that index from the start on every
gateway would remove the wait, but about doubles each gateway's disk and makes it follow the whole cluster. It stays optional.

## Measurements

With the index of skipped blocks. Four replicas on tmpfs, on a 32-core AMD EPYC virtual machine with a load average of 28 to 55 from other work. Seconds, as
the range of three runs. The two builds ran one after the other, not alternately.

| 1 million payments in the day | One goroutine formats | Chunks of 512 in parallel | The same, from archives |
|---|---|---|---|
| Command, 10 entries | 0.04–0.06 | 0.05–0.07 | 0.09–0.10 |
| The same without the index | 0.39–0.42 | 0.36–0.41 | |
| Command, 1 million entries, CSV | 2.2–2.4 | 1.1–2.0 | 0.72–0.86 |
| The same as camt.053 | 3.8–4.3 | 1.0–1.2 | |
| Gateway, 10 entries | 0.02–0.04 | 0.02–0.03 | 0.07–0.09 |
| Gateway, 1 million entries, CSV | 2.4 | 0.81–0.89 | 0.77–0.85 |
| The same as camt.053 | 4.6 | 1.0–1.4 | |
| `export payments --date` | 0.65–0.69 | 0.71–1.0 | |
| `export payments` of one block | 0.03–0.04 | 0.05–0.06 | |
| `receipt get --position` | 0.04–0.06 | 0.03 | 0.03–0.04 |
| `--archive-only`, 10 entries | 0.67–0.76 | | 0.67–0.69 |
| `--archive-only`, 1 million entries | 4.5–4.6 | | 2.6–3.3 |

The first guess was that reading blocks would dominate, so that one formatter was enough. The export of the same blocks
showed otherwise. The running balance is now computed first, and each chunk starts from it.

The command's peak memory is 59 MB for 100,000 entries, 136 to 156 MB for 1 million, and 138 to 151 MB for 3 million, which
take 1.9 to 2.0 s.
