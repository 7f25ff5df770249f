# L3749: the manual's command moved the current audit file of v0.5.0

An independent test of the operator's tools found it. A gateway of this release was killed, and the operator went back to v0.5.0. The manual's command, which moves audit files to another volume, then cost
150 and 168 of 300 settled payments their lines. No release had the bug, which is a remainder of [L3745](l3745-audit-names-unknown-to-v050.md).

**Cause.** The command had left only the open file, whose name v0.5.0 does not match. That gateway numbered from 1 again, so its current file was never the last by name. Each run of the command copied and deleted it,
and v0.5.0 writes to a deleted file for up to a second.

**Fix.** The command selects only the names that v0.5.0 matches, and leaves the last of them. Under this release that is the last finished file, and under v0.5.0 the current one. The gateway cannot prevent
the renumbering by itself, since any file that it keeps under such a name would be moved too.

**Cost.** One finished file of up to 64 MiB stays until the next has ended.

**Test.** `TestMoveCommandOfTheManualLeavesTheLastFinishedFile` runs the command as printed.
