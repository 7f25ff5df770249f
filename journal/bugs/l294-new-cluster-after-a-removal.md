# L294: the steps for a new cluster failed after a member's removal

- **Found by** an independent test of the runbook.
- **Symptom.** After member 1 of five was removed, `setup assemble` refused the export. Nothing was lost.
- **Cause.** The runbook assumed that the old order gives the old numbers. The refusal is right: only the firms can decide who gets a former member's accounts.
- **Fix.** The manual has the [missing step](../../docs/operating/deployment.md#renumber-exported-accounts). It keeps those accounts blocked, because the export shows their own status, such as `open`.
- **Test.** No code changed. The script was run from the page on the export of a real cluster, and `setup assemble` accepted its output.
  `TestDocumentedScriptRenumbersAnExportAfterARemoval` runs it from the page too, where `python3` is installed.
