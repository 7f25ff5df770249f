# W251: a misread ID with a character reference pays again (open)

- **Found by** a review of the journal. It is a stated limit of [W40](w40-misread-id-pays-again.md), and was not run on real processes.
- **Symptom.** An earlier release garbled an ID in concatenated XML documents. If the ID has both non-ASCII bytes and a non-ASCII character reference, `submit` looks up another garbled ID, and sends the payment again.
  It also does if the file was split since.
- **Cause.** The earlier conversion changed bytes and left references alone, but the XML decoder delivers both as the same characters. A split file no longer has the declarations that garbled it.
- **Not fixed.** No fix was tried. The first case needs the raw bytes of each ID element. Nothing in a split file shows the second.
- **Test.** An expected failure in `TestPaymentThatWasSavedUnderAMisreadIDIsNotSent`.
