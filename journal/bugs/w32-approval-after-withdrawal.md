# W32: an approval executed after its confirmed withdrawal

- **Found by** an independent test of the operator's tools.
- **Symptom.** `members approve` timed out on a stalled link, `members withdraw` succeeded, and the link then delivered the approval, which counted.
- **Cause.** Each action has a session of its own, and nothing ordered one session against another.
- **Fix.** From protocol version 4, the state holds the session of each key's latest authorized action, and refuses one in a lower session. An action is signed
  only after its session is open, so session numbers give the order of commands. A command that is still running repeats a refused action.
- **Rejected.** A fencing session would work in version 3 too, but closes the sessions of all the member's programs, which share `client.key`.
- **Elsewhere.** The rule covers proposals, withdrawals, rotations and announcements. A rotation invalidates the signatures of all earlier actions.
- **Cost.** Ten bytes of state for each key that has acted. The order holds only once version 4 is active.
- **Test.** `TestDelayedApprovalIsRefusedAfterAWithdrawal`. The reproduction stalled the link after the command's first session, which is now that of its read;
  its set-up was adapted to stall after the second.
- **Side effect.** With the few more bytes in each snapshot, the stored schedule `rejoin_4_mbit.json` measures a rejoin of 3.9 s against a bound of 3 s, where it measured 0.
  In both builds its rejoiner repeats transfers until about 18 s into the run; the monitor excuses that only while it finds no spare capacity on the link. With seeds 1 to 100, the
  schedule exceeds the bound once before the change and three times after it. It is therefore an expected failure of R8, with its seed and bound unchanged.
- **Independent check.** The adapted reproduction keeps its assertion and passes. Approvals and withdrawals of both builds work in versions 3 and 4.
  `rejoin_4_mbit.json` equals the schedule that first showed R8, and measures 3.858 s against the same bound, so the expected failure records an open bug.
