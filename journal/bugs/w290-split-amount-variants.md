# W290: some unquoted amounts still paid their first part

- **Found by** an independent test of the clients, and the check of [W210](w210-split-amount-before-the-id.md).
- **Symptom.** Before an empty last column, `12,5000` paid 12.00. `1,234.505`, `1,234.50 USD`, and `1,234.50` under `--decimal-separator ,` paid 1.00.
- **Cause.** The check took at most three digits after the comma, and only a reading that the options would have paid.
- **Fix.** Any number of digits counts, as does any currency after them, and a point after a group of thousands under any option.
- **Cost.** The amount `100` before the reference `1000` is refused until it is quoted or has decimals.
- **`1,25E+03`** paid 1.00 too, until a review of this file. It is now refused (`TestSplitScientificNotationIsRefused`).
- **`12,4999` is two fields, and no bug.** With two decimal places it is no amount, so the row has one valid reading: the one of RFC 4180, 12.00 with the reference 4999. Nothing is rounded or chosen.
  A refusal would hit every whole amount before an invoice number, which spreadsheets write exactly so, while they quote a decimal comma. The row is refused if the currency has four places or if it then has a surplus field
  (`TestSplitAmountIsAmbiguousOnlyIfTheCurrencyHasItsDecimalPlaces`).
- **Test.** `TestSplitAmountIsRefusedWithAnyFractionOrCurrency`.
