# `verify --archive-only` failed on a gap that `offline_through` covers

Found by an independent test of the operator's tools. The first of two offline files came back alone, and the audit failed at the second without reading the online files.

`VerifyArchive` always started at the oldest file. Like the audit of a replica, it now starts after the last gap that `offline_through` covers, and
its report names the first verified block. Any other gap still fails. Cost: a file before such a gap is not audited.

Test: `TestArchiveAuditSkipsAGapOnlyIfItIsDeclaredOffline`.

An independent check saw the test fail without the fix, and the original case and its control pass on real processes.
