# W8: misread files

**Found by** an independent test of the clients, and one of suspected faults.

**How it showed.** An unquoted `1,234.50` paid 1.00. Eight titles with another currency or a future date were ignored, as was a camt.008 cancellation. A future date passed while the gateway restarted. `Balance (EUR)` was read as cents.

**Cause.** Each guard knew only a few spellings. The count of fields cannot show a split amount in a row that omits its last field. A failed call for the business day fell back on the genesis schedule.

**Fix.** 

- An amount is refused if it and the next field, as written, also parse as one amount. This covers balances too.
- Each word of a title is tested as a currency, and each group of digits or named month as a date. The result applies to each row that lacks its own, not only to a file without the column.
- A `Document` without a pacs.008 or pacs.004 message is refused, and so is a payment identifier outside a message.
- The business day comes only from the gateway, with retries for `--timeout`. That also ends the 30 s wait of H7.
- A balance heading with a currency is refused.

**Rejected.** Adding `MsgHdr` to the list of message headers would refuse envelopes that use that name, and miss the next kind. Refusing all short rows would break a documented form. `csv.Reader.FieldPos` cannot tell whether the last field was quoted, so the raw row is kept.

**Cost.** `100,42` with the reference 42 is refused until the amount is quoted or has decimals. A title such as "Sterling Bank" needs a currency column. A title in a language that the reader does not know is still not understood.

**Tests.** `paymentfile/ambiguous_test.go`, and `TestDatesAreCheckedAgainstTheBusinessDayOfTheLedger`. The latter replaces a test that asserted the fallback.

**Independent check.** 207 files, mostly variants of ordinary ones, were submitted with 7ebecb2 and with this build. These guards newly refused only `100,1` and titles with `20481122` or `1.2.30`, as documented. The replaced clock test asserted the faulty fallback; the new one is as strict.
