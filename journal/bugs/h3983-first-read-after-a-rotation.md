# H3983: a participant's first ordered read after a rotation got 503

- **Found by** an independent check of the fix of M3404, which caused it.
- **Symptom.** After each rotation, the first `GET /v1/stream` or `GET /v1/position` at an idle gateway got 503 `refused: session is closed`, however much later it came. The second succeeded.
  It showed after 3 of 3 rotations, and after none on ad509575, whose gateway restarted.
- **Cause.** The change of the key closes the client's sessions, but `Submit` noticed that only when its next request failed.
- **Fix.** An idle batcher ends when its session is closed, and opens another. That also serves a participant's Go client.
- **Test.** `TestParticipantsStreamContinuesAcrossARotation` now reads the position after the rotation. The case on real processes passes, as does a run of eight rotations under load.
- **Cost.** An idle client opens its next session at the rotation, and not at its next call.
- **Independent check.** No find on real processes. Go clients of a participant and a voter made 39,174 calls of `Submit`, with idle periods, across 18 rotations and 11 restarts of one or all replicas.
  No call hung, executed twice, or executed after a refusal, and each result had its position in the export. Eight rotations of a gateway with a standby under load passed too.
