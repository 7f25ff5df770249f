# H771: a first value such as `#4711` refuses a valid file

**Found by** the independent check of the fix of [W730](w730-commented-out-row.md), which caused it.

**How it showed.** Release 7ebecb2 paid 600 generated, valid CSV files. This build paid 581 and refused 19 whole, before sending anything. In those, the first
column was free text, and only some of its values began with an unquoted `#`.

**Cause.** A row with the reference `#4711` has the same bytes as a commented-out row with the reference `4711`.

**Why it is open.** No reader can tell them apart. Checking only a first column of IDs would pay withheld rows again, which is worse than a refusal.
The error names the remedy: enclose the value in quotes.

The same holds for `//`.

**Test.** `TestUnquotedOrderNumberInAFirstReferenceColumnIsRead` is expected to fail.

**Closed after v0.4.0.** The refusal is now a stated rule of the format, which no longer depends on the other rows. See [file-rules.md](../file-rules.md).
