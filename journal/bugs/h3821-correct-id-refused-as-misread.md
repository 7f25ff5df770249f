# H3821: a new payment with a Cyrillic or Greek ID was refused as a misread one (fixed)

- **Found by** an independent check of the fix of W251, on real processes. No release has it.
- **Symptom.** In a cluster that began before protocol version 4, `Μισθοδοσία-Οκτωβρίου-2026` got `duplicate_id` after 5 s, because the correctly saved `Μισθοδοσία-Σεπτεμβρίου-2026` had the same
  accounts and amount. Of five such pairs, two were refused and one took 14 s on a loaded machine. Before that fix, each settled within 0.1 s.
- **Cause.** `MayBeMisreadAs` tried every choice of character references, which doubles with each non-ASCII character that both IDs have. At 50,000 spellings it gave up, and so refused.
- **Fix.** The search runs only if the saved ID is garbled. `hasConvertedCharacter` reverts conversions from where the IDs may first differ, which has few branches, because each step must give UTF-8.
- **Cost.** Of a million random IDs with up to three conversions, it missed one, which had several encodings and a character that Big5 decodes to two.
- **Tests.** `TestCorrectIDIsNoMisreadSpellingOfAnother`, `TestEachMisreadSpellingHasAConvertedCharacter`, and a case of `TestMisreadIDDoesNotPayAgainWithoutALookup`.
