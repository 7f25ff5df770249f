# W441: ten more files were paid against their meaning

**Found by** an independent test of the fixes for [titles](w291-title-units-and-dates.md), [split amounts](w290-split-amount-variants.md) and [returns](w212-ignored-parts-of-xml.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `1.00` paid one euro under `January 2027 TEUR` or `Tsd. EUR` | Any digit before a unit made it a quantity, and a scale before the currency needed `in` | Every such unit refuses the file, unless its number has decimals or follows a word such as `total` or `below` | `TestTitleUnitAfterANumberOrBeforeTheCurrencyIsRefused` |
| A future date as `25022099`, or with an unusual dash, paid today | No such layout; one dash was known | Both orders of day and month are read, and every Unicode dash | `TestTitleDateIsReadWithAnyDashOrWithoutSeparators` |
| An unquoted `1,234.50-` paid 1.00 | A trailing sign was no part of an amount | It is, for the check of split amounts | `TestSplitAmountWithATrailingSignIsRefused` |
| A return paid another member than `OrgnlTxRef/Dbtr/Agt` | Parties were read only in `RtrChain` | Both parties of the original are compared, unless an agent names a member | `TestMemberThatIsAPartyOfTheOriginalIsItsOwnAgent` |

**Cost.** A title such as `Bonus 10 TEUR`, or with a batch number of eight digits that reads as a future date, refuses the file.

**Independent check.** The ten files stay refused on real processes. Of 50 ordinary titles, some that 7ebecb2 paid were refused: [W520](w520-date-range-in-a-title.md).
