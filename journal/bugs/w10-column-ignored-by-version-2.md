# W10: settled rows of an unchanged file were reported rejected after the upgrade

**Found by** an independent test of upgrades.

**How it showed.** A file with `expected_creditor_member` settled under a4ee3aa, and got `duplicate_id` after the upgrade.

**Cause.** a4ee3aa ignored that heading, so the saved payment lacks the field.

**Fix.** After `duplicate_id` for such a row, `submit` looks the ID up. If the payment precedes version 3 and equals the row without that field, it reports that outcome as a repeat.

**Wrong guess.** The report expected the same for `execution date` and `payment date`, and the first fix handled them. The source of a4ee3aa shows that it read both.

**Rejected.** A lenient comparison in the gateway would weaken `duplicate_id` for HTTP callers. Sending the row again without the field could pay it if the ID expired in between.

**Cost.** One lookup for each such row. A row that a `submit` of a4ee3aa sent under version 3 is not covered, since it cannot be told from a changed payment.

**Tests.** `TestRowThatVersion2SavedWithoutAColumnRepeats`.

**Independent check.** The change was read and its reproduction rerun, with no find. No existing test changed.
