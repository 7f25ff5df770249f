# R3303: many declared bank codes delayed a restart by over 10 s

- **Found by** an independent test of Byzantine voters and limits.
- **Symptom.** With 40,000 declared bank codes, a restarted replica rejoined after 12 s. Every command that read `cluster.toml` waited as long.
- **Cause.** Each code is a key of `[application]`. go-toml v2.4.3, the newest release, looks for a repeated key by a linear search, and the file was decoded twice: for its version, then for its content.
- **Fix.** The library's own syntax parser, which has no such search, reads the string entries of that table into a map. The decoder gets the file with spaces in their stead, so it still reports every error with its line. The rejoin takes 0.3 s.
- **Not chosen.** One decoding would only halve a quadratic time. Another encoding of the codes would not help existing files. Another library would change every error message.
- **Tests.** `TestClusterFileWithManyParametersLoadsWithinTheRejoinTime`, and `FuzzDecodeClusterAgreesWithTheDecoder`, which compares the result with that of the plain decoder.
- **Cost.** The parser's package is named `unstable`, so an upgrade of the library may need an edit. Codes that are written by hand as an inline table still take quadratic time.
