# W41: a successor cluster renamed an account whose ID began with U+FEFF

**Found by** an independent check of the fix for [exported account IDs](w31-exported-account-ids.md).

**How it showed.** The ID lost that character between `export accounts` and `init`.

**Cause.** The removal of a [byte-order mark](w33-byte-order-mark.md) from each row also applied to exports.

**Fix.** A file whose spaces are kept keeps the character too. This costs nothing.

**Tests.** `TestExportedAccountsAreReadUnchanged`.

**Independent check.** A successor cluster exports the same accounts. The changed test only gained a case.
