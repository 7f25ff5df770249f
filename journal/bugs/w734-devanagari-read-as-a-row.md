# W734: a Hindi reference was refused as an appended row

- **Found by** an independent check of the fix for [W622](w622-appended-part-dropped.md), which caused it.
- **Symptom.** A file with tabs and no final line break was refused if it ended with `जनवरी वेतन`. 7ebecb2 paid it.
- **Cause.** In UTF-16, each Devanagari letter has the byte of a tab, and some also that of a digit.
- **Fix.** Only the bytes after the last NUL are examined, and a row needs a value of more than one byte.
- **Failed attempt.** Requiring a line break in those bytes missed an appended row of odd length, whose last byte the decoder replaces.
- **Test.** `TestDevanagariAtTheEndOfAFileWithTabsIsNoAppendedRow`.
