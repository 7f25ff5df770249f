# L20: `--can-replace-disk` trusted the status of a4ee3aa

**Found by** an independent test of the operator's tools.

**How it showed.** Between a package upgrade and the restart, the command approved the loss of an archive on the data disk.

**Cause.** In a4ee3aa, `history.redundant` leaves out archived blocks.

**Fix.** A status that is redundant without `history.archived` gives exit code 1, for unknown.

**Elsewhere.** A replica that still runs 7ebecb2 has [its own fault](l4-unreadable-archive-counts-as-copy.md) while its archive fails.

**Cost.** The replica must run a later build before its disk is replaced.

**Tests.** `TestDiskReplacementIsUnknownWithoutTheArchivedCopies`.

**Independent check.** The reproduction passes again. This build still approves a safe replacement.
