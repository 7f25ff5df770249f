# A stalled archive delays nothing else

**Problem (B4).** A query that waited for the archive held one of two workers that all members shared, and one of its member's four
slots. Listings and directory calls had no deadline, so retention stopped without a problem and a shutdown never ended.

## Queries

| Option | Result |
|---|---|
| Classify a query by its range | Not built. A key history names a wide range and mostly ends in the log |
| Change queue in the middle of a query | Not built. Each waiting query would hold up to a page of 1 MiB |
| **Try the log alone, and repeat the query in a second queue with its own workers** | Chosen. A waiting query holds only its request |

A member holds at most one worker of each pool, so a single hung object cannot take them all. Peers share four further reads.

## The timeout

It measures time without progress, so a slow link has no limit. A system call cannot be canceled, so a directory abandons it, and
allows at most 18 at once.

- Wrong guess: 9 s, so that a command could wait for the replica's stalled call and then for its own. A healthy SeaweedFS holds its
  first write for 13 s. The timeout is now 16 s, and a command subtracts its wait for the lock, down to 3 s.
- `verify` still took 32 s: the pipeline started one more read after the first had failed.
- A failed task keeps its error until its next run, and pauses while the others run. Before, the next idle step cleared the problem.
- The pause after a listing was 500 times its duration. It is 20 times, and at most 5 minutes. Unreadable files have their own schedule.

## Trial

One run on a shared 32-core machine: four replicas with their gateways on tmpfs, each under `prlimit --data` of 1 GiB, with `keep_gib` 0.25
and one SeaweedFS bucket, created with Object Lock, behind a proxy. After 3.2 million payments, 128 callers asked for old stream pages beside
5,000 payments a second; the gateways refused most with 429. The proxy then forwarded nothing for 40 s.

| | Result |
|---|---|
| Peak resident memory before the callers / with them / after the stall | 201 / 235 / 235 MiB |
| p99 of payments in each of the stall's last five seconds | 6 to 14 ms |
| A new payment, and its receipt | 0.04 s each |
| `archive` and `prune` give up | 16.1 s |
| `archive_failing` | 26 to 38 s |
| SIGTERM to all four | 0.32 s |
