# W26: invalid bytes in XML made two IDs one

**Found by** a second independent test of the clients.

**How it showed.** In a Latin-1 file that declared `UTF8`, `Müller-1` and `Möller-1` were both reported settled, and one was paid.

**Cause.** The decoders of x/text replace invalid input with U+FFFD.

**Fix.** Each label of UTF-8 now passes the bytes to the XML decoder, which validates them. U+FFFD from any other decoder refuses the file.

**Cost.** None.

**Tests.** `TestInvalidBytesAreNotReplaced`.

**Independent check.** 207 files, mostly variants of ordinary ones, were submitted with 7ebecb2 and with this build. No XML file among them differed. No existing test changed.
