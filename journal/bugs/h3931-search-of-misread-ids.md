# H3931: the search for misread IDs stopped payments with non-ASCII IDs (narrowed)

- **Found by** an independent test of the clients, on real processes. No release has it.
- **Symptom.** v0.3.0 had paid 20,000 IDs such as `Überweisung-2026-000001`, all of one amount. After the upgrade, each new pacs.008 payment of that amount with a shorter
  non-ASCII ID took 0.8 s, and a file of 100 got 504 at every attempt. v0.5.0 paid that file in 0.2 s.
- **Cause.** The fix of [W251](w251-misread-id-with-character-references.md) kept the early IDs by amount alone. Each new payment read all of them from the outbox, and tried the encodings on each.
- **Fix.** The key also has the creditor, and the characters that no conversion changes: the ASCII prefix, the digits and most punctuation.
- **Check.** v0.1.0, v0.2.0 and v0.3.0 each garbled about 250 IDs of one amount, with ten encodings and character references. `submit` and `cancel` of 125 each refused all of them within a second.
  Before the fix, both gave up after 30 s on those of v0.3.0.
- **What remains.** Early IDs to one creditor, of one amount, that differ only in letters after a non-ASCII character still cost about 50 µs each for each shorter new ID.
  With 3,000 such IDs of Chinese names, 50 new payments took 7.7 s. An index of the reverted characters would remove that, at an estimated 0.2 ms for each saved ID; it was not built.
  In such a cluster, a pacs.008 of 10,000 non-ASCII IDs also takes 4 s on two cores, against 0.5 s with v0.5.0.
- **Tests.** `TestManyEarlyIDsOfOneAmountDelayNoNewPayment`, and `TestEachMisreadSpellingHasAConvertedCharacter`, which checks that conversions keep the key.
  `TestMisreadKeySeparatesTheIDsOfASeries` is the expected failure of what remains.
- **Independent check.** v0.1.0 and v0.3.0 each garbled 200 IDs with digits and punctuation after characters of two to four bytes, in 15 encodings. None paid again. IDs that end with `à` did ([W3986](w3986-misread-id-without-its-last-byte.md)).
