# W3012: ambiguous CSV files were paid

This covers W291, W2003, W250 and W731.

- **Found by** an independent test of the suspected wrong answers, and one of the reports.
- **Symptom.** `Amounts are cents` paid a hundred times the amount, and `Pay on 25 February` paid at once. A cut file paid 125 for 12500. A pasted row was skipped as a title. `accounts load` opened `(3 rows)`.
- **Cause.** Whatever the reader did not recognize counted as harmless.
- **Fix.**
  - After a word such as "amounts" or "unit:", every word of a title must be known to be neutral. The list now names what is safe, so a gap in that list costs a refusal and no money.
  - A date without a year means its nearest occurrence. Only a day next to its month counts, which avoids the misread ranges of H865. `tomorrow` and `Pay on Friday` are refused too.
  - Without a final line break, a last field that decides the amount, an account, the ID or the date must be complete by its own form.
  - A title with two IBANs, or with the values of a row and a whole amount, is a row.
  - `accounts load` refuses a repeated heading, the markers of missing values and a report's footer.
- **Rejected.** Refusing every title, or every file without a final line break, would refuse ordinary files. A cut reference is still accepted unless earlier rows show it: the right amount reaches the right account once.
- **What remains.** A title in a language that has no word in the lists is still plain text. A cut between rows needs `--expected-count`.
- **Tests.** `TestTitleThatSaysSomethingUnknownOfTheAmountsIsRefused`, `TestDateWithoutAYearMeansItsNearestOccurrence`, `TestPastedRowWithAWholeAmountIsNoTitle`, `TestLastFieldThatCannotBeCheckedNeedsItsLineBreak`
  and `TestRowsThatAreNoAccountsAreRefused`. The second replaces a test that required the wrong behavior, and three cases of `TestMissingFinalLineBreakIsOrdinary` moved to the fourth.
- **Cost.** A complete file that ends with a whole amount and no line break is refused, with the remedy in the message.
- **Independent check.** It broke the first fix in three ways, each now a case of those tests. `Unit,cents` in two cells, `0.01 EUR` and `Payments are cents` had no listed subject, so the names of minor units now count anywhere.
  `25 February, 12 payments` was read as a date of 2012. `1.25`, cut from `1.250,00`, had two decimal places.
  The first fix also refused titles with a firm's name after "amounts", and an existing cluster's own accounts file in `setup join`, whose fingerprint makes these checks needless. Both are read again.
