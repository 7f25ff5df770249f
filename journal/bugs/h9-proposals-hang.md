# H9: `members proposals` hung while replicas were down

- **Found by** an independent test of upgrades.
- **Symptom.** With two of seven replicas stopped and proposals changing, a listing ran into its timeout.
- **Cause.** After a disagreement, the reader started again only once too few replicas were left to ask, and stopped ones always counted as left.
- **Fix.** While answers about the current state differ, replicas that have answered are asked again, and the latest answer of each counts.
- **Rejected.** Starting again after a delay cancels slow correct answers, so one Byzantine replica could starve a distant reader.
- **Elsewhere.** Agreed application queries share the code. Answers about history do not change.
- **Cost.** More queries during a disagreement, with the backoff of failed ones.
- **Test.** `TestReplicasAreAskedAgainAfterADisagreementWhileOneIsUnavailable`.
- **Independent check.** The reproduction passes again. Listings by commands of both builds worked throughout a rolling upgrade.
