# R13: every pending change was approved with every status

**Found by** a simulation during the work on the [timing model](../timing-model.md): 80 pending announcements caused 3.2 million approvals in 7 s.

**Cause.** Each status to each peer was followed by the approval of every candidate, and members can make many candidates without a vote.

**Fix.** A status is followed by the next four, in turn. The first broadcast of each approval in each epoch is unchanged. The other statements that follow a status are one message each.

**Cost.** Among 80 candidates, a lost approval is repeated after 2 s instead of 0.1 s.

**Test.** `TestApprovalsOfPendingChangesAreResentAtABoundedRate`: at most 1,680 a second at seven replicas, where there were 23,940.

## Independent check

A review of the change found no fault. It was not run on real processes, and changed no existing test.
