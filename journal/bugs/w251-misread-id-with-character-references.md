# W251: a misread ID paid again (narrowed, open)

- **Found by** a review of the journal. It was a stated limit of [W40](w40-misread-id-pays-again.md).
- **Symptom.** An earlier release garbled an ID in concatenated XML documents. `submit` sent the payment again if the ID had both non-ASCII bytes and a non-ASCII character reference, or if the file was split since.
- **Cause.** The earlier conversion changed bytes and left references alone, but the XML decoder delivers both as the same characters. A split file no longer has the declarations that garbled it.
- **Fix.** The earlier conversions are repeated on the raw bytes of the element, and references are resolved afterwards. That also covers a return whose ID derives from `MsgId`.
  Each conversion lengthens an ID, so few leave a valid one. `submit` looks up all of them, for omitted documents in Windows-1252, which includes ISO-8859-1, and in the file's own encoding.
- **Cost.** In a cluster that began before version 4, a third pass over an XML file with non-ASCII IDs, and about four lookups for each such ID, or eight in another encoding.
- **Still open** for a split file whose omitted documents had a third encoding or several, and for a token without `read-own`.
  The file is then, byte for byte, an ordinary new one, and only the saved IDs differ. Four conversions out of 37 encodings make 1.9 million lookups for each ID. Refusing a token that can only pay would stop ordinary files.
- **Failed attempt.** With candidates for every single-byte encoding, the test's third encoding was found, but its token without `read-own` still paid twice, and mixed encodings stay uncovered.
  The ID `MÄRZ` then took 98 lookups, which by the figure below makes about five minutes for an ordinary file of 10,000 such IDs. It was not kept.
- **Tests.** `TestMisreadIDIsFoundWithCharacterReferencesAndAfterASplit`, `TestCorrectlyReadIDIsNoMisreadID`. `TestMisreadIDIsFoundAfterAnyDocumentWasSplitOff` is expected to fail.

**Independent check.** After 7ebecb2 had paid concatenated documents, `submit` refused the ID with a character reference and the split file, before and after the upgrade. On two cores, 10,000 non-ASCII IDs took 13 s in place of 0.4 s, and 2 s with a token that can only pay.
