# W501: a message in Base64 was skipped

- **Found by** a review of the journal. It was a stated limit of [W212](w212-ignored-parts-of-xml.md).
- **Symptom.** An envelope had one plain message and one in Base64. `submit` paid the first, printed no outcome for the second, and exited with 0.
- **Cause.** The text of an envelope was searched for tags only as written.
- **Fix.** It is also decoded. The tags of a message, in UTF-8 or UTF-16, refuse the file, as does a gzip or ZIP archive. A signature has neither.
- **Cost.** An archived attachment, or a signature that encloses a copy of the message, needs `--ignore-element`.
- **Not covered.** Ciphertext cannot be told from a signature, and is no message to a reader without its key.
- **Test.** `TestBase64MessageInAnEnvelopeIsRefused`.

**Independent check.** The real `submit` refused an envelope with a message in Base64, and paid one with 500 kB of random bytes in Base64.
