# W291: a file was paid against its title

- **Found by** an independent test of payment files.
- **Symptom.** Under `Amounts in TEUR` or `in cents`, `1.00` paid one euro. Under `Date: 25 02 2027`, it paid in January.
- **Cause.** Titles were searched for currencies but not for units, and for dates with only `-`, `/` or `.` between the digits.
- **Fix.** A multiple of a currency refuses a file of payments or accounts, and a minor unit one of payments. Spaces of any kind and dashes also separate a date whose year has four digits.
- **Rejected.** Two-digit years between spaces would match phone numbers. `10 TEUR` is a quantity, and no unit of the rows.
- **Limit.** A title is free text, so no list of words is complete.
- **Tests.** `TestTitleWithAScaledUnitIsRefused`, `TestTitleDateIsReadWithAnySeparator`.
