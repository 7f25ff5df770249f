# W730: a row that was commented out paid under a new ID

- **Found by** an independent test of the connectors, and confirmed on real processes by the check of its fixes.
- **Symptom.** After `w1` had settled, a file with the row `#w1,...` paid it again. With another first column, a withheld row paid. `init` opened the account `#B` with its balance.
- **Cause.** CSV has no comments, and `#` is valid in a value.
- **Fix.** A file is refused unless all rows begin with equally many unquoted `#`, and likewise `//`. Skipping such rows would lose payments with order numbers such as `#1001`. Every release removes the quotes, so they change no ID.
- **Cost.** A file that mixes `#1001` with other first values needs quotes, or another first column.
- **Open.** A file whose rows are all commented out has the same bytes as a file of order numbers, and an edited export of accounts the same as one with an account `#B`. No reader can tell them apart. The same holds for one row with another marker, such as `--` or `x`: each can begin a valid value, so only refusing every file would catch them all.
- **Tests.** `TestCommentedOutRowIsRefused`, `TestRowCommentedOutWithSlashesIsRefused`; `TestFileWithOnlyCommentedOutRowsPaysNothing` is expected to fail.

**Independent check.** The test of `//` fails without its fix. On real processes such a row is refused, and IDs that begin with one slash pay.

**Closed after v0.4.0.** Every unquoted first field with a comment marker is now refused, also in an export. See [file-rules.md](../file-rules.md).
