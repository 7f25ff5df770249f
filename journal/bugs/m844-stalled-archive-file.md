# An archive file whose reads hung stayed a copy

Found by an independent test of the operator's tools. Every read of one pruned file hung. An export failed, but the replica reported no problem and still claimed the blocks.

A query's deadline ended its read before the stall timeout, and nothing repeated it. A stall also counted as a failure of the whole store, which the next probe cleared.

The probe now repeats up to 8 reads that have failed without a verdict on their file. If its read stalls and the store answers another, the file is unreadable until it is verified again.
`TestFileIsNoCopyAfterAQueryTimeoutOnlyWhileItStalls` fails without the fix. The original case now shows `archive_failing`, `archive_incomplete` and 3 copies.

A first version made that second read after every stall. Commands then took up to 35 s to give up on a stalled store, against the documented 20 s.

Each retry of a stalled file holds the catalog's lock for 16 s, so it runs only every 320 s.

An independent check saw the test fail without the fix, and the original case pass. In a directory, the retries used up the read workers: see [H920](h920-stalled-file-exhausts-read-workers.md).
