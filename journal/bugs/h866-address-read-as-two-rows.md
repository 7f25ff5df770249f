# H866: an address of two lines refused an ordinary file

- **Found by** an independent check of the fix for [W621](w621-stray-quotes-splice-rows.md), which caused it.
- **Symptom.** A file that 7ebecb2 paid was refused for an ignored value with `Via Roma, 12` above `Centro, Milano, MI, Italy`.
- **Cause.** With its quotes read as text, the record is two rows, and the house number an amount.
- **Fix.** A value is prose if a space or line break follows each of its separators, and no space follows those between the fields. Between the first and last column it then joins no rows, since each would have to change
  its spacing at that column. A line of prose is an enclosed row only if it has an amount, or any digit in that column. That file now pays on real processes.
- **Open.** An address that reads as rows and is spaced like its file has the bytes of two rows with stray quotes. So has one in the first or last column, if the rows differ in their spacing. No reader can tell them apart, and accepting them would pay a wrong amount or drop a row.
- **Test.** `TestAddressOfTwoLinesIsNoPairOfRows` fails without the fix, requires the refusal of seven pairs of rows with uneven spacing, and has an expected failure.

**Independent check.** On real processes the first fix dropped a spaced row between stray quotes if its amount had a no-break space before `€`, and joined two unevenly spaced rows with ditto marks. Both are refused again, and are in the test. A value that begins with a separator is no prose.

**Closed after v0.4.0.** `--expected-count` now decides between the two readings. See [file-rules.md](../file-rules.md).
