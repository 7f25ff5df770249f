# Epochs

## Problem

Nothing could change on a running cluster. The node had one lifetime and one identity, an array index, and fifteen
types shared one mutable context. The options below were weighed by argument; only the chosen ones were built.

## One identifier, not two

The first design had a stable `MemberID` and a dense `ReplicaID` for each epoch. Every value that outlives an
epoch would then need a translation: lanes, the recovery table, disk counters, evidence, connections, replies and
status. With one stable ID, arrays have an unused element for each member that left, and two functions need the dense
index: `Leader` and `IsVerifier`. The price is a limit of 1,024 members ever.

## The commit certificate is the proof

The first design had a further round in which a quorum signs the state root at s. That root does one job: it gives a stale
member of the new committee a state that retired keys cannot forge. It costs a round trip and a hash of the state, 18 ms
at 3 million accounts, inside the commit gap, and it ties the change to a capture that may be in progress.

Instead, the change needs approvals from a quorum of the *next* committee, which members sign only when caught up. So
f+1 correct voters of the new epoch have a recent state, and can certify a checkpoint under their own keys. The same
rule refuses a change that would leave no available quorum.

A first sketch put all descendants of s into the proof. A lying leader can add 64 in each view, without bound. Each
descendant now names s, and voters check that, so a proof has at most two headers.

## Views continue

Starting each epoch at view 0 would give the lead to the first voter at every key rotation, and break the rule that a
block's view is at least its parent's. The epoch starts in the view of s. With unchanged voters that keeps a leader who
has just been seen to work, and ranks rise along the whole chain, which block time relies on.

## An observer has an ordering instance

Without one it would need a second path for live batches, proposals and the installed view, or fetch every block. A
voter that is catching up already follows all three without signing, so an observer is that state, for good.

## No special case for the upgrade

"Activate what every voter supports" and "move from version 1 with a quorum" are one rule: a voter that has not been
heard counts as supporting version 2, because no build that can connect supports less.
