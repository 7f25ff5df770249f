# M3934: a pacs.004 could not name a payment with a padded identifier (narrowed)

- **Found by** an independent test of the clients, which copied the facts of each incoming pacs.008 into a pacs.004. v0.5.0 has it too.
- **Symptom.** If a JSON payment had spaces around its `end_to_end_id` or `transaction_id`, as from a field of fixed width, the copy got `unknown_original`, even with `OrgnlClrSysRef`. No money moved.
- **Cause.** The XML reader removes those spaces, and the selector compared the identifiers exactly.
- **Fix.** An identifier also matches without its surrounding spaces.
- **What remains.** The index of incoming payments holds the exact spelling, and stored indexes would need a rebuild for another. So such a return needs the position, or a UETR or `TxId` without padding.
  A stated reference with U+FFFE or U+FFFF, which XML cannot hold, also gives `unknown_original`.
- **Test.** `TestSelectorMatchesAPaddedIdentifierWithoutItsSpaces`.
- **Independent check.** Returns that v0.5.0 had saved kept their outcomes after the upgrade. A new one that matches both a padded and a clean identifier is now `ambiguous_original`. The remainder can also
  return the wrong payment ([W3987](w3987-return-by-a-padded-identifier.md)).
