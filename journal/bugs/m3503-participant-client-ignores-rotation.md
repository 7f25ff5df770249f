# M3503: a participant's `client.Open` did not follow a key rotation

Found by an independent test of the Go clients.

**Symptom.** After `keys rotate`, every call of an open client waited for its timeout and returned `ErrOutcomeUnknown`, until the program restarted.

**Cause.** The client learned of rotations only from epochs, and a participant's rotation begins none.

**Fix.** When a quorum refuses its key, the client looks in its directory for one that the replicas accept, and moves to it with new sessions. Without one, calls fail with `ErrKeyRetired`.
The gateway uses the same search.

**Test.** `TestParticipantsClientFollowsARotationAndReportsASuspension`.

**Limit.** The cluster ends a participant's sessions at a rotation, so the calls in flight and the first one after it may fail.
