# R401: a replica with retired keys bound its successor's ports

**Found by** an independent test of the core. The fix of [R10](r10-restored-address-and-unread-key.md) caused it.

**How it showed.** A member set up new keys in another directory of the same host, and left its old replica running. After the `keys` vote, the new replica exited with "address already in use".

**Cause.** A replica bound every address that was announced for its member, also for a key that it lacks.

**Fix.** It follows an announcement only while it holds the announced replica key.

**Cost.** None.

**Test.** `TestReplicaBindsNoAddressThatWasAnnouncedForAnotherKey`.

**Independent check.** The test fails without the fix. On real processes, a successor beside the running old replica voted and paid after its start, after an announcement and a key rotation, and after a restart of both.
