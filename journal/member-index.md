# Streams and statements that cost what the member has

## Problem

Findings D4 and D5. Every stream read all members' blocks: 4 hours for a week, even if the member received nothing. The index of
[statements.md](statements.md) served only statements, only members below an eighth of the traffic, and only blocks that the replica in the same
directory had executed. A statement could not be resumed.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Replicas select a member's entries, and f+1 agree on each page | Saves the transfer, but f+1 replicas then read the whole cluster's blocks |
| Every replica keeps positions for all members | At 200 payments a block, nearly every block has an entry of every member |
| Every replica, or the archive, keeps copies for all members | Each payment has two parties, so a shared archive triples |
| Every gateway follows all history | 31 more copies of each block through TLS, although most gateways share a process with a replica that has the block in memory |
| A local cache with three writers: the replica as it executes, any reader that had to use history, and a background filler | Chosen |

- **Two partitions.** With one, a member that only sends would skip its own payments to find no incoming one, and would evict the record that nothing arrived.
- **The last record of a segment is overwritten,** so blocks without an entry take no space, and the index can be written every 50 ms. That lets a followed
  stream use it: over 200,000 payments at 20,000 a second the gateway received 85 KB from its replica, of 16.6 MB of blocks. With bursts of 10,000 payments it
  still read about half of the blocks, because it asked before the replica had indexed them.
- **One confirmation for each segment,** not for each 8,192 entries: a writer appends only what continues the result chain.
- **The filler reads only what the own replica holds,** and only the duplicate window. Otherwise it would double a backfill on the same links, and scan a year of
  archives after each lost disk.
- **No density threshold.** It would need markers for "not worth storing", or the filler would read those blocks for ever. The price is disk for the busiest members.

## Measurements

Four replicas on tmpfs, on a 32-core AMD EPYC virtual machine with a load average of 24 to 45 from other work. One member sends every payment. Seconds are the range
of three calls; MB is what all processes read during one, from files and sockets. The builds ran one after the other at each size.

| Payments in the cluster | a4ee3aa, 200,000 | a4ee3aa, 2 million | Now, 200,000 | Now, 2 million |
|---|---|---|---|---|
| Incoming stream of an idle member | 0.18–0.25 s, 33 MB | 1.5–1.6 s, 336 MB | 0.03–0.05 s, under 0.1 MB | 0.05–0.07 s, 0.1 MB |
| The same for the member that only sends | 0.17–0.19 s, 33 MB | 1.4–1.5 s, 336 MB | 0.03–0.05 s, under 0.1 MB | 0.04–0.05 s, 0.1 MB |
| Statement of 2,000 entries, 18 s after the start of a gateway without a replica | 0.10–0.17 s, 33 MB | 0.56–0.68 s, 341 MB | 0.03–0.04 s, 0.2 MB | 0.02–0.03 s, 0.3 MB |
| The same 28 s after a lost disk | 0.07–0.11 s, 33 MB | 0.59–0.64 s, 341 MB | 0.03–0.08 s, 0.2 MB | 0.03–0.04 s, 0.2–0.3 MB |
| Statement with every payment | 0.18–0.21 s, 33 MB | 1.3–1.9 s, 341 MB | 0.22–0.25 s, 19 MB | 1.2–2.0 s, 195 MB |

The last row is bound by formatting its own 387 MB, so the busiest member's day still takes minutes. That index took 186 MiB beside a store of 161 MiB.
`BenchmarkIndexer` gives 86–87, 221–229 and 501–584 ns for each payment of the cluster, for a member with none, 6% and 50% of them. That is about 2% of a core at
40,000 a second for the last, off the execute queue. With CRCs in place of SHA-256 and MACs, as in the table, it gave 83–97, 132–143 and 382–401.

## Wrong guesses and limits

- The first version bounded the index only by `keep_gib` and free space. A gateway without a replica has no `keep_gib`, so its disk no longer stopped growing. It now
  keeps the duplicate window.
- What the size limit has evicted costs a scan again. So does the first read of blocks before the window that the directory never indexed.
- The first version had plain checksums, as its predecessor did. An altered copy of `data/` could then forge the member's streams, which had trusted no file, and through
  them the signed index of incoming payments. The ledger has no digest of what a member received, so each record now has an HMAC under `gateway.key`. A secret that
  outlived a rotation would let a leaked key forge for ever, so a rotation costs what a lost disk does: the window is filled again in the background.

## Resuming

A byte range would have to format everything before it again. The last row alone is not enough either: camt.053 has no running balance, and the open day must keep the
end that its header announced. So the cursor holds the next position, the balance, the end and the closing balance, and the final check covers all parts. Cursor lines
are sent only on request, so the formats are unchanged.

## Truncation behind nginx (A5)

nginx 1.22 speaks HTTP/1.0 to its upstream, where closing the connection is the normal end. With `SO_LINGER` 0 during a download, even `kill -9` ends it with a reset:
curl through nginx then exits with 18 instead of 0. The guess that this also holds when nginx reaches the gateway over TLS was wrong: curl still exits with 0.
A `Content-Length` would need a second pass, and chunks are forbidden in HTTP/1.0. So the last line remains the proof, and the Go client checks it.
