# L19: audits and offline exports read a damaged file beside its replacements

**Found by** an independent test of the operator's tools.

**How it showed.** With a damaged file 1-64 and intact files 1-20 and 21-64, the replica was complete, but `export --offline` failed.

**Cause.** The reader chose one file for each sequence by name.

**Fix.** A file that later ones cover is read whole first, and left out if it is unreadable. A fallback for each block was rejected: it
would pass a partly replaced file, which the replica refuses as a whole.

**Elsewhere.** The shorter files that `archive` writes beside a damaged one are the same case.

**Cost.** Such a covered file is read twice.

**Tests.** `TestAuditFailsOnADamagedFileUnlessOthersCoverIt`.

**Independent check.** The reproduction passes again. So do both audits beside two damaged files that `archive` has replaced with shorter ones.
