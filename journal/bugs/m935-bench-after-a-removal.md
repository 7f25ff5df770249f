# M935: `bench` counts correct answers as wrong after a removal (open)

Found by an independent test of the core: `bench` reported `wrong` answers after a member's removal, without any fault.

**Cause.** `bench` derives its expectations from the opening accounts, and a removal blocks the member's accounts. The cluster is right.
Of 30,000 payments, 60 counted as wrong, and the export had 60 `account_blocked`, all to the removed member. Without the removal, 60 payments to that member
settled, none counted as wrong, and the counts of all other outcomes were equal.

**Why it is open.** It is a false alarm of a tool for trial clusters. No fix was attempted: a complete one needs the current owner and status of every account,
which reassignments and status changes alter too. The manual now states the assumption.

**Test.** `TestBenchAcceptsTheBlockedAccountsOfARemovedMember` expects the failure, and requires no wrong answer before the removal.
