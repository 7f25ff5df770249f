# W672: a spreadsheet's own quotes marked a converted ID as text

- **Found by** an independent check of the fix for [W521](w521-escaped-id-differs-between-builds.md), which caused it.
- **Symptom.** Gnumeric saves a formatted `1002` as `"1,002.00"` between semicolons too, and that ID settled beside `1002`. Between commas, the quotes that the error advised had no effect.
- **Cause.** Quotes counted as deliberate exactly if the ID lacked the separator.
- **Fix.** Around an ID with a comma or a space, they count only after a space, which 7ebecb2 skips too. The error names the steps for that ID.
- **Cost.** A file with tabs cannot hold such an ID.
- **Test.** `TestIntegerIDWithDecimalPlacesIsRefusedUnlessQuoted`. It had required that `"1,001.00"` is accepted, and now requires that only after a space.

**Independent check.** The changed test is as strict: it keeps every refusal, and each ID that it accepted is still accepted, those with a comma or space only after a space. The earlier assertion required the bug. Both forms pay on real processes.
