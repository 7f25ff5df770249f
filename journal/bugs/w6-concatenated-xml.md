# W6: concatenated XML documents were decoded twice

**Found by** an independent test of the clients.

**How it showed.** Three ISO-8859-1 documents settled one by one. Their concatenation paid `MÄRZ-3` again under a garbled ID.

**Cause.** `encoding/xml` passes its current reader to `CharsetReader`, so each declaration stacked another decoder. A later UTF-8 declaration removed none.

**Fix.** One reader below the XML decoder converts the raw bytes. It never reads past a `>`, so it can change the encoding at each declaration and at the end of each root element.

**Elsewhere.** A document that an editor saved as UTF-8 or UTF-16 under its old declaration was garbled in the same way. It is now refused. Refusing at the first valid UTF-8 sequence was rejected: `É’` in Windows-1252 is one. The test is made for the whole document.

**Cost.** A second root element without a declaration is read as UTF-8, as it would be alone.

**Tests.** `TestEachConcatenatedDocumentIsDecodedOnce`, `TestUnicodeUnderAnotherDeclarationIsRefused`.

**Independent check.** 207 files, mostly variants of ordinary ones, were submitted with 7ebecb2 and with this build. No XML file among them differed. A concatenation that 7ebecb2 had paid [paid again](w40-misread-id-pays-again.md).
