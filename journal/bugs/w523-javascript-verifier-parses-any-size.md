# W523: the JavaScript verifier parsed input of any size

- **Found by** an independent test of the fix for [W90](w90-receipts-after-thousands-of-epochs.md), which caused it.
- **Symptom.** A hostile file of 200 MB ran for over 40 s in 2.6 GB, or exhausted the heap. The verifier of 7ebecb2 refused it in 0.8 s.
- **Cause.** Any text with `"version":3` reached `JSON.parse`, and its size was checked afterwards.
- **Fix.** The deltas of a text above 32 MiB are verified before it is parsed, until they account for the excess. That file is refused in 0.7 s.
- **Cost.** Those deltas are verified twice.
- **Test.** `TestValidEpochProofsDoNotCountTowardTheSizeLimit`.

**Independent check.** A receipt from a real cluster verifies also if sorted, indented or padded to 32 MiB. One more byte, and four kinds of hostile file of 200 MB, are refused within 1.2 s.
