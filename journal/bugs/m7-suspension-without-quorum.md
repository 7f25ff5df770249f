# M7: a suspension left no available quorum

- **Found by** an independent test of the operator's tools.
- **Symptom.** One of four replicas had a hung disk. The suspension of another came into force, and settlement halted.
- **Cause.** The approval of an epoch needs no write, so a replica that could not vote still gave it. The command counted every replica that answered a query.
- **Fix.** A replica approves no epoch while its current write has lasted 1 s, or its last sync took over 3 s. Its answer to the command says whether it votes,
  in a field that earlier builds ignore.
- **Rejected.** Requiring the status `voting` for an approval: a needed voter whose syncs take 1.1 s still orders, and would block every rotation and repair.
- **Elsewhere.** The check applies to every candidate, so also to `keys` and to the promotion of a joiner.
- **Cost.** A change waits while a needed voter's syncs take over 3 s. A disk that hangs after the approval, or less than 1 s before it, cannot be foreseen.
- **Tests.** `TestSuspensionWaitsForANeededVoterWithAHungDisk`, `TestWaitUntilVotingOutlastsAnswersOfAReplicaThatDoesNotVote`.
- **Independent check.** The reproduction passes again. The command also refused changes beside a disk that was only slow: [H70](h70-slow-disk-blocks-votes.md).
