# W43: an address above a semicolon table refused the file

**Found by** an independent check of the fix for [dropped rows](w28-dropped-csv-rows.md).

**How it showed.** `ACME GmbH, Hauptstr. 1, 10115, Berlin;;;;` was refused as a row of data. 7ebecb2 read the file.

**Cause.** A title was split at every separator, also inside one cell.

**Fix.** In a title with as many fields as the header, commas are text if a space follows each.

**Rejected.** Splitting such a title only at the header's separator would lose a comma-separated row that was pasted into one cell.

**Cost.** Such a pasted row with a space after each comma was skipped as a title, as in 7ebecb2, until [W250](w250-pasted-row-read-as-a-title.md).

**Tests.** `TestCommasInATitleCellSeparateNoFields`.

**Independent check.** The change was read, with no find beyond its stated cost. No existing test changed.
