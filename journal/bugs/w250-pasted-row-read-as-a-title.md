# W250: a pasted row above the header was skipped

- **Found by** a review of the journal. It was the stated cost of [W43](w43-title-with-commas.md).
- **Symptom.** `0, a, b, 1.00;;;` above the header was read as a title, so the file was accepted without that payment.
- **Cause.** Commas in a padded cell counted as prose whenever a space followed each.
- **Fix.** They still separate values if one of those has decimals, or if a number is at the index of the amount column.
- **Limit.** A row in another column order, with an amount without decimals, has the shape of an address with a postal code. It stays a title.
- **Cost.** An address whose postal code stands alone at that index refuses the file.
- **Test.** `TestCommasInATitleCellSeparateNoFields`.
- **Independent check.** Of eight titles on a real cluster, two ordinary ones showed the cost, one of them through the time `9.30`. `p, EUR 12.50, a, b` was still skipped, and is now refused (`TestPastedRowWithACurrencyIsNoTitle`). The changed tests only gained cases.
