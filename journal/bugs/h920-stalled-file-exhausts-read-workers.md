# One hung file used up the read workers of a directory archive

Found by the author of the fix of M844. A read that never returns keeps one of 16 workers. Each retry of a stalled file took another, and so did
each query for its blocks, until no file of the archive was readable.

A read of an archive file now fails at once as stalled while 4 reads of that file have been running for 16 s.
`TestRetriesOfAStalledFileLeaveOtherFilesReadable` fails without the fix.

Cost: if none of those reads ever returns, a replacement with the same name is read only after a restart.
Four hung files, or 16 reads of one within the first 16 s, can still take every worker.

On real processes, one file was a FIFO and exports kept asking for it. Without the fix, all 16 workers were blocked after 210 s, and an export of
another file failed. With it, 6 were blocked after 7 minutes, that export succeeded, and the problems cleared once the file was back.

An independent check saw the test fail without the fix. In a 100 s run of that case, 5 workers were blocked, another file was exported, and so was the hung one once it was back.
