# M444: after a lost `data/`, an absent archive file counted as a copy for a minute

**Found by** an independent test of the operator's tools.

**How it showed.** A restored replica claimed a missing middle file from its signed catalog, and a peer's `--can-replace-disk` exited with 0 on that claim.

**Cause.** Only a catalog in the data directory caused a listing at the start.

**Fix.** Any catalog does, and the archive is claimed only after that listing. With the signed catalog it comes up to a second later.

**Failed attempt.** Listing at once failed `TestLostDiskResumesWithoutReadingOldFiles`: a large listing would delay the closing of the gaps.

**Cost.** One listing after a lost disk.

**Test.** `TestFirstListingAfterALostDiskNoticesAMissingMiddleFile`.

**Independent check.** The first case passes on real processes.
