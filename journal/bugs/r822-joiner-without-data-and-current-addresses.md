# R822: a joiner without `data/` and without a current peer address waits

Found by an independent test of the core. A member joined, every member that it knew at `setup join` moved or left, and it lost `data/`.
It logged `waiting until the members approve the keys of this directory` and did not vote, although its peers dialed it. A first member rejoined after the same moves.

**Cause.** If `setup join` precedes the vote, the proof of admission is only in `data/`. Without it the replica only dials, and opens no peer port.

**Why it was open in v0.4.0.** No data is lost and no answer is wrong. Two designs were rejected by reading, and neither was built:

- The replica saves the proof beside `cluster.toml`. The systemd unit makes that directory read-only, and a backup from before the vote would still lack the proof.
- A waiting replica takes proofs from peers that dial it. That is the complete fix, but it needs a new listener for a process without a member identity, and no time remained for an independent test of one.

**Remedies**, both confirmed on real processes: `replica --peer ADDRESS` after the loss, or `members list --save-epochs` after the admission.

**Test.** `TestJoinerWithoutDataRejoinsAfterEveryKnownPeerMoved` expects the failure, and requires that `--peer` works.

**Resolution.** The second design is built. A waiting replica listens on its peer address with a random key. A peer that finds an unexpected key already sends its epoch proofs, so the dialers did not change.
The proofs are verified from the known epoch on, and the listener carries no other message. The test is an ordinary one: the joiner voted 0.7 s after its start. A separate gateway has no peer address, and still needs `--peer`.
