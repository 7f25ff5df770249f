# A member that was removed while stopped exited only at its second start

- **Found by** an independent test of the fix for [exit codes](m5-exit-codes-and-waiting-joiner.md). 7ebecb2 has it too.
- **Symptom.** The first start of its replica or gateway stayed up and unready. The second exited with 78.
- **Cause.** Only the epochs on the disk were checked. A process that learned of the removal kept running.
- **Fix.** A replica that learns of its removal before a quorum has claimed an earlier epoch exits with 78, as does a separate gateway that has not caught up yet. The replica first [hands over the proof](r400-removed-replica-withholds-the-proof.md).
- **Failed attempt.** Any contact with a quorum counted at first. But a removed member stays a peer for one epoch, so the real process kept running.
- **Rejected.** Asking the peers before each start would delay every rejoin. An exit at every removal would end a running gateway's 410 and its answers to repeats. Comparing the times of the start and the removal would depend on the clock.
- **Cost.** A process that started before the removal, and has been cut off or rebuilding ever since, exits too.
- **Tests.** `TestProcessThatWasStoppedDuringItsRemovalExitsAtItsFirstStart`. `TestGatewayWithoutAValidKeySaysThatItSentNothing` covers a running gateway.

**Independent check.** A stopped replica and gateway exited with 78 at their first start, as did a replica with an empty disk in a later epoch. Running ones stayed up, and the gateway answered 410.
