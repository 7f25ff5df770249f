# W731: a CSV file that is cut inside its last field pays the shortened value

- **Found by** an independent test of the connectors, and confirmed on real processes by the check of its fixes, also with 7ebecb2.
- **Symptom.** `1250.00` cut to `12` paid 12.00. The settled ID `inv-1001` cut to `inv-10` paid again.
- **Cause.** CSV has no length, count or end mark, and its final line break is optional.
- **No fix is possible.** The cut file equals, byte for byte, a complete file without a final line break whose last amount is `12`. A reader that refuses one refuses the other, and the complete file must keep working.
- **Rejected designs.** Comparing decimal places between rows refuses a spreadsheet's `12.5` above `12`, and misses whole amounts, IDs and files of one row. Refusing a final `1250.` detects one position of the cut. Requiring the line break still misses a cut between rows.
- **Test.** `TestFileTruncatedWithinItsLastFieldIsRefused` is expected to fail.

**Closed after v0.4.0.** A last field that is shorter in form than in every earlier row is now refused, and control totals cover other cuts. See [file-rules.md](../file-rules.md).
