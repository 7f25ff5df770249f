# H4001: the Go client stayed at a gateway that refused its statement's cursor

- **Found by** an independent check of the fix of [M3935](m3935-resumed-statement-columns.md), which caused it. No release has it.
- **Symptom.** `paymentclient` had an upgraded gateway and one of v0.5.0. After one broken connection to the upgraded one, a CSV statement ended with `invalid_cursor` after 1,536 of 4,000 entries.
  So did each later `ResumeStatement`, although the upgraded gateway was running. It showed in 2 of 2 runs on real processes, and not with two upgraded addresses or on ad509575.
- **Cause.** The break selected the next gateway. Its refusal counted as final, so the client never selected another.
- **Fix.** The refusal of a statement's cursor concerns one gateway, like that of a token, and the client asks the others. Streams are unchanged.
- **Result.** The statement completes, also after an outage of 4 s. After one of 18 s, `ResumeStatement` completes it.
- **Cost.** While one gateway is unreachable, a damaged cursor fails after 15 s, with that gateway's error.
- **What remains.** The Go client of v0.5.0 still takes the refusal as final. Request the statement again.
- **Test.** `TestStatementIsResumedAtAGatewayThatAcceptsItsCursor`, which also requires that a cursor fails if every gateway refuses it.
