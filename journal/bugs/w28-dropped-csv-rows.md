# W28: `submit` dropped rows and exited with 0

**Found by** a second independent test of the clients.

**How it showed.** Two ditto marks made a row a part of the previous reference. Rows in another layout above the header were skipped as titles.

**Cause.** Values were trimmed before the check for line breaks. A title counted as data only in the layout of the header.

**Fix.** A field is refused if a later line of it reads as a row. A title is refused if, with any separator, it has a number and as many values as a row needs.

**Rejected.** Refusing each line break: spreadsheets leave them at the end of a cell, and in ignored columns.

**Tests.** `TestNoRowIsReadAsATitleOrAsAReference`.

**Independent check.** 207 files, mostly variants of ordinary ones, were submitted with 7ebecb2 and with this build. [A title with an address](w43-title-with-commas.md) was refused by mistake. One such as `Batch,17,,Total,1361.75` stays refused, since it has the shape of a row.
