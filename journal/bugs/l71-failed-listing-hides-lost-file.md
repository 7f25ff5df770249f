# L71: a failed listing at the start made a lost archive file count

- **Found by** an independent test of the fix for [L4](l4-unreadable-archive-counts-as-copy.md).
- **Symptom.** A file was known to be gone, and the log was the last copy of its blocks. After a restart with listings answered by 503, `--can-replace-disk` exited with 0.
- **Cause.** The first probe, which makes the archive count, waited for the first attempt at a listing and not for its success.
- **Fix.** It waits for the success.
- **Cost.** After a start with a local catalog, an archive that cannot be listed is no copy.
- **Test.** `TestArchiveIsUnavailableUntilTheFirstListing`.

**Independent check.** The reproduction passes again, and an archive that is mounted after the start still counts.
