# W3936: a CSV file that was cut in its last field paid (fixed)

This is the remainder of [W3012](w3012-ambiguous-files.md). v0.5.0 has it too.

- **Found by** an independent test of the clients, which submitted every cut of the last 45 bytes of 20 files to real processes.
- **Symptom.** A semicolon file of one row paid 1.25 for `1,250.75`. A cut after the last separator dropped `date`, `expires_at`, `requires_acceptance`, `uetr` or
  `expected_creditor_member`, unless every earlier row had a value. The test of the fix also paid `1,250,000` for `1,250,000.75`.
  The titles `in ct`, `Execution date: Friday`, `Pay on the 25th` and `Суммы в тыс. руб.` were skipped, and `accounts load` opened a Markdown fence.
- **Cause.** Only required columns and `date` had a check, an empty value passed it, and a comma between semicolons counted as a decimal mark.
- **Fix.** Without a final line break, the last field must not be the beginning of another valid value, in any column that does more than describe its row.
  That includes `currency`, `purpose`, and `member` and `status` in a file of accounts. The lists of words for titles have grown.
- **Rejected.** Refusing every such file would refuse ordinary ones. For that reason a cut reference, name or identifier of ISO 20022 is still only compared with the earlier rows.
  An amount is also taken to have the decimal mark of all earlier rows, so `1.250,00` cut to `1.25` still pays if they all have a decimal point.
  Between commas a point is the decimal mark, so the same holds for `1.250.000`. That was the only other case among 58,813 cuts of files with one notation, in three currencies.
- **What remains of titles.** One whose words are in no list, such as `Payment run Monday`, is plain text.
  A first fix refused any unknown word after 金額 or 单位, and so plain titles such as `单位：东方贸易有限公司`. In those languages only listed units count.
- **Tests.** `TestCutOfTheLastFieldChangesNoPayment`, and new cases in the tests of W3012. `1;a;b;12,50` as the only row has left `TestMissingFinalLineBreakIsOrdinary`.
- **Cost.** A complete file without a final line break is refused, with the remedy, if it ends with an empty optional field or a member's number, or if its only amount is below 1,000 and not between commas.
- **Independent check.** It found [H4002](h4002-agreed-accounts-file-is-refused.md). The examples of the README and the manual, and exports of payments and accounts, are read as on ad509575, with or without a final line break, and so are 11 plain titles.
  Of eight ordinary last columns without one, only the cost above showed: an empty `date` or `uetr`, and `expected_creditor_member`.
