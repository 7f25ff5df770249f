# M3991: `submit` at a successor refuses a file that may only repeat a predecessor's payment (open)

- **Found by** an independent check of [W3942](w3942-checks-ignore-a-predecessor.md), on five real replicas that were upgraded from v0.5.0.
- **Symptom.** A former member had paid a pacs.008 with `INST` and no deadline, which only an earlier release accepts as a new payment. Its own `submit` repeated that file. After the takeover, the successor's `submit` ended at its timeout with the
  503 of a lookup, and sent nothing. The same document got its first outcome at `/v1/iso20022`, and files without such a row passed.
- **Cause.** `submit` sends such a row only if a lookup finds its ID. A lookup by ID does not report a predecessor's payment, because that may be another firm's.
- **Examined on paper.** Taking that 503 for a saved payment would let another firm's new instant payment settle without acceptance. Only the gateway can compare the content, and a batch has no field that marks a row as a repeat.
- **The step that avoids it.** Send the document to `/v1/iso20022`, or pass `--ignore-element LclInstrm`, which the message names.
- **Test.** An expected failure in `TestSuccessorSubmitsAFileThatMayOnlyRepeatAPredecessorsPayment`.
