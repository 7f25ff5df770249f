# M4003: a distant participant's index for returns does not follow history

Open. **Found by** an independent check of [H3996](h3996-jitter-delays-a-hedge.md), on real processes. v0.5.0 has it too.

- **Symptom.** With round trips of 420 ms to every voter, a participant's gateway reports `gateway_incoming_index_failing` after a minute, although all history is online. With 220 ms it does not.
- **Cause.** A step that no lookup has demanded has 1 s for three queries in a row, so it always fails at round trips of over a third of a second.
- **Effect.** A return by identifier gives the step 10 s, and waits while the index catches up. After 75 s of light traffic it settled in 5.9 s, and the warning ended. Longer backlogs were not measured.
- **Why it is open.** It was found after the code was frozen, and no fix was tried. The short timeout keeps a voter's false report of its last block from delaying lookups, so a fix should give each query its own.
- **Test.** `TestIndexOfADistantParticipantFollowsHistory` is an expected failure.
