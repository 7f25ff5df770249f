# W521: an escaped ID paid twice across builds

- **Found by** an independent test of the fix for [W500](w500-id-with-decimal-places.md), which caused it.
- **Symptom.** A file with the ID `'5.0` settled, and settled again under the `submit` of 7ebecb2. In an upgraded cluster, a token without `read-own` could submit neither `4711.00` nor `'4711.00`.
- **Cause.** The escape was an apostrophe, which earlier releases read as a part of the ID. That took a lookup, and protected only one order of the two builds.
- **Fix.** The escape is a pair of CSV quotes, which every release removes. They do not count if the writer had to add them, or quoted every value. An apostrophe is a part of the ID again.
- **Cost.** A file that quotes every value must leave one in such a row unquoted.
- **Test.** `TestIntegerIDWithDecimalPlacesIsRefusedUnlessQuoted`.

**Independent check.** Quoted IDs that 7ebecb2 paid are repeated on real processes. The test refuses and accepts every unescaped ID that its predecessor did; that one required the faulty escape. But it accepted quotes that a spreadsheet adds: [W672](w672-quotes-of-a-spreadsheet.md).
