# W210: an unquoted amount before the ID paid its first part

**Found by** an independent test of the clients.

**How it showed.** Under `debtor,creditor,amount,id,reference`, the row `A,B,1,234.50,inv-1` paid 1.00 under the ID `234.50`.

**Cause.** The check of [W8](w8-misread-files.md) was off if a required column followed the amount. It assumed that the shifted values would be refused, but any text is an ID.

**Fix.** The row decides, not the header: it is refused if it is also complete when the two fields are one amount.

**Rejected.** Checking every row would refuse `A,B,100,1`, and the account `a,100,0,First Bank`, which have only one reading.

**Cost.** `A,B,100,1,rent` is refused until the amount is quoted or has decimals.

**Test.** `TestAmountThatMayContinueInARequiredColumnIsRefused`.

**Independent check.** Twenty rows went through a real cluster with this build and the one before. The first case is refused; the cost also applies to numeric account IDs after the amount. Other splits still paid: [W290](w290-split-amount-variants.md). No existing test changed.
