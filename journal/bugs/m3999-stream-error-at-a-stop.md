# M3999: a stream's last event did not say that its gateway was stopping

- **Found by** an independent test, and repeated on real processes.
- **Symptom.** After SIGTERM, a followed stream ended with `context canceled`, alone or within an error that blamed the replicas.
- **Cause.** The event had the text of whichever read the stop had interrupted.
- **Fix.** If the request's context has been canceled, the event says "the gateway is stopping".
- **Cost.** None.
- **Test.** `TestStreamNamesTheStopOfItsGateway`.
- **Independent check.** No find on real processes. Four kinds of stream, each at a voter, an observer and a participant, ended with this event after SIGTERM, and none before it.
