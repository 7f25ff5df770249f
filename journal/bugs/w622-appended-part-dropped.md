# W622: the second part of a concatenated file was dropped

- **Found by** an independent test of the connectors.
- **Symptom.** `submit` paid only the first part, with exit code 0, of a pacs.008 followed by CSV, of a UTF-16 document followed by a UTF-8 one, and of a UTF-16 CSV file without a final line break to which UTF-8 rows were appended.
- **Cause.** Text outside a root element was skipped, and UTF-8 bytes are valid CJK text in UTF-16.
- **Fix.** Letters and digits outside a document are refused; punctuation between documents is still accepted. The last field of a CSV file without a final line break is refused if its bytes in UTF-16 hold a row.
- **Rejected design.** Refusing the decoder's U+FFFD detects only an odd number of appended bytes.
- **Test.** `TestAppendedPartOfAnotherKindIsRefused`.
- **Cost.** A trailer in plain text after an XML document must be removed.

**Independent check.** Marks, comments and a DOCTYPE outside documents still pay on real processes. It found [W734](w734-devanagari-read-as-a-row.md) and a case of [W735](w735-gaps-in-file-checks.md).
