# W621: two stray quotes spliced two rows into one payment

- **Found by** an independent test of the connectors.
- **Symptom.** With a ditto mark in an ignored column of two adjacent rows, the first row's ID and debtor paid the second row's amount and creditor, with exit code 0.
- **Cause.** The bytes are one valid CSV record. The check for enclosed rows looked only for a whole row inside the field, which needs the quotes after every required column.
- **Fix.** The record is refused if its first and last lines are both rows when the quotes are read as text, and the closing quote is in no earlier column than the opening one.
- **Rejected design.** Refusing any record with two lines that fill the required columns would also refuse an address of two lines that is followed by a town, a country and a postcode.
- **Test.** `TestStrayQuotesDoNotSpliceTwoRows`. The fix costs nothing for a field without a line break.

**Independent check.** The first cases hold on real processes. Two quotes in one row still paid wrongly: [W732](w732-ditto-marks-shift-columns.md). One cost: in an ignored column before the amount, the address `Via Roma, 12` above `Centro, Milano, MI, Italy` also reads as two rows, and was refused: [H866](h866-address-read-as-two-rows.md).
