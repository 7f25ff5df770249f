# W3986: a garbled ID that had lost its last byte paid again (fixed)

- **Found by** an independent check of [H3931](h3931-search-of-misread-ids.md), on real processes. It is a gap in the fix of [W251](w251-misread-id-with-character-references.md).
- **Symptom.** v0.1.0 and v0.3.0 had saved `città` as `cittÃ`. After the upgrade, the split file paid it again with a token that can only pay. `cittàx` was refused.
- **Cause.** Windows-1252 reads the second byte of `à` as a no-break space, which the XML reader removed from the end. The gateway compared spellings with that space, and only those longer than the ID.
- **Fix.** Spellings lose their surrounding spaces. One of equal length counts if the last byte of the ID can become a space.
- **Cost.** In a cluster that began before version 4, an ID such as `7-Π` is refused as `duplicate_id` if `7-Ξ`, its spelling in ISO-8859-7, is saved with the same accounts, amount and date.
  Of the 34,040 ordered pairs of 185 Latin, Greek and Cyrillic last letters, 14 are such pairs.
- **What remains,** as part of W251. If the file itself had a non-ASCII space around the ID, the saved ID has that space's conversion, and the split file pays again.
  So did `ぁ@`, whose last two bytes are a space in Shift JIS. A return, and IDs in KOI8-R, GBK, EUC-KR and ISO-8859-7 were refused on real processes.
- **Tests.** `TestMisreadIDThatLostItsLastByteDoesNotPayAgain` and `TestEachMisreadSpellingHasAConvertedCharacter`, which now removes spaces as the reader does.
- **Independent check.** No new find on real processes. Of 210 IDs that an early release had read in 15 encodings, only two paid again, both with the non-ASCII space above.
  Beside 69 correct early IDs, 42 of 45 similar new ones settled. The other three end in `à` where an early one ends in `Ã`, which is the cost above.
