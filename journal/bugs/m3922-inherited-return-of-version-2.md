# M3922: a successor did not recognize its predecessor's return of protocol version 2 (fixed)

- **Found by** an independent test of the operator's tools, with random takeovers on real processes.
- **Symptom.** The resend got `duplicate_id` with the status `unknown` in place of its first outcome. Nothing was paid twice.
- **Cause.** A predecessor's return was compared only by its digest, which one of version 2 lacks. The comparison by fields read only the member's own outbox.
- **Fix.** A return that gets `duplicate_id` is also compared by its fields with the predecessors' records. That covers a resend which names its original in another way too.
- **Cost.** One more index lookup for such a duplicate.
- **Test.** `TestSuccessorRepeatsAReturnOfVersion2`.

**Independent check.** A second check only read the change, with no find.
