# M3961: an offline export stopped at a damaged snapshot that it did not need

- **Found by** a test of the operator's tools, as a lead.
- **Symptom.** `export --offline` and `statement --offline` failed if any snapshot had a damaged chunk or manifest, although the log or another snapshot sufficed.
- **Cause.** They share the audit of `verify`, whose job is to find every defect.
- **Fix.** They read the chunks only of a snapshot from which they would start, and take the next one if those are damaged. They ignore a damaged manifest unless its block follows everything else
  that the replica holds, since the export would then end early. They still compare each readable manifest with the executed state. `verify` is unchanged.
- **Test.** `TestExportIgnoresADamagedSnapshotThatItCanDoWithout` also requires the failure when no snapshot is left after a gap.
- **Cost.** An export that starts from a snapshot other than the newest reads that twice.
- **Independent check.** Read only, without a find. Another tester damaged stored files at random on real processes, also without a find.
