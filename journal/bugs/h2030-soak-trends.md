# H2030: open files and memory rise in the soak hour (open)

Known from the project's own [soak hour](../final-check.md#the-soak-hour-and-the-seeds), in which a gateway's open files rose from 49 to 80, and a replica's memory from 360 to 531 MB.
No leak was found, and the hour was not repeated.

## Open files

In a soak of 7 minutes at 4,000 payments a second, the descriptors of the gateway that never restarts were listed every 20 s. They stayed between 29 and 34, and only the runs of its two indexes varied by more than two.

An index keeps its runs open. When its trie gains a level, the children of each full node get a file, so the count steps up once and then stays. `TestOpenFilesOfAnIndexStopGrowingWithItsWindow`
scales an incoming index down: it has 2 open files in the first days, and 17 to 22 from the eighth to the 24th. The hour's 31 more files would fit two such steps, which was not measured at that size.
The soak test compares open files with its first tenth, before the window has filled, whereas it compares disks with the fifth. The test above passes the same bound from a full window on, and is expected to fail from the first days.
The soak test's baseline was left as it is. Closing the runs would cost each lookup an `open`.

## Memory

In the short soak, the replica that never restarts stayed between 129 and 148 MB from the first minute on. The measure still ended as worse, at 125 to 167 MB, because the first tenth includes the start and the
highest value is that of a replica which has been restarted. The hour likewise reached 511 MB in its second tenth, and added 20 MB in the other eight.
That fits bounded caches that fill once peers read pruned history, such as the archive's 14 groups and frames of 4 MiB and its 16 pages, beside the collector's headroom. No heap profile of the hour exists to confirm it.
