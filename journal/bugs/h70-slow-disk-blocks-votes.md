# H70: a slow disk blocked the vote on a member's new keys

- **Found by** an independent test of the fix for [M7](m7-suspension-without-quorum.md), which caused it.
- **Symptom.** One of four replicas was down, and the syncs of another took 1.1 s. Payments settled, but every `members propose keys` failed with "2 of 4 voters available".
- **Cause.** The command used the status `voting`, which is stricter than the replicas' rule for approving an epoch. `remove` and `suspend` share the check.
- **Fix.** A replica answers the command by that rule: its disk may be slow, but not hung.
- **Cost.** None.
- **Test.** `TestSlowDiskCanCompleteAQuorumButAHungOneCannot` checks the rule. Only the reproduction on real processes, with delayed syncs, ran the command.

**Independent check.** The change was read, and the reproduction passes again.
