# L223: the runbook's `prune` for a full disk freed nothing and failed

**Found by** an independent test of the operator's tools.

**How it showed.** With a log below 350 GiB, the command ended with "write the catalog: no space left on device".

**Cause.** The runbook left `--keep-gib` at its default. Nothing was pruned, so the catalog could not be saved, and that error replaced the report.

**Fix.** The runbook gives `--keep-gib 0`. A run that prunes nothing on a full disk prints its report, which names the size to keep as the reason.

**Cost.** The files that such a run has verified are verified again by the next one, as before.

**Test.** `TestPruneOfAFullDiskReportsThatTheLogIsWithinTheSizeToKeep`.
