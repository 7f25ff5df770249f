# W674: camt.053 and pacs.002 silently replaced two characters

- **Found by** a review of the statements.
- **Symptom.** An ID or reference with U+FFFE or U+FFFF appeared with U+FFFD, which may be another payment's ID.
- **Cause.** The ledger accepts both characters, XML 1.0 has no notation for them, and the encoder replaces them.
- **Fix.** camt.053 repeats each such field with escapes in `SplmtryData`. pacs.002 moves such an ID, escaped, to `AddtlInf`, like any that the schema refuses. Other payments are unchanged.
- **Rejected.** Refusing the characters would change the execution rules, and history may hold them. Failing the statement would let a payer deny it to a creditor.
- **Limit.** `AddtlInf` has 105 characters, so an ID with over 13 of them can be cut there.
- **Tests.** `TestCamt053KeepsTextThatXMLCannotRepresent`, `TestStatusReportKeepsAnIDThatXMLCannotRepresent`.

**Independent check.** On real processes, IDs that differ only in these characters stay distinct in both documents, which validate against the ISO schemas.
