# W500: an ID that was saved as `1001.0` paid again

- **Found by** a review of the known limits of payment files.
- **Symptom.** A file settled with the ID `1001`. A spreadsheet or data frame saved it as `1001.0`, and the file paid again.
- **Cause.** Only scientific notation was recognized as a converted ID.
- **Fix.** A payment ID that is an integer with one or two zero decimals, also with digit grouping, is refused as ambiguous. [Quotes](w521-escaped-id-differs-between-builds.md) mark it as text.
- **Rejected.** A lookup of `1001` would miss the other order, in which the converted file is submitted first. Sending `1001` would pay again what a release saved as `1001.0`.
- **Cost.** A CSV file whose IDs really have that form needs the quotes.
- **Not covered.** `001001` that became `1001`, or `1001` that became `1.001`, is a valid other ID, and the file shows no change.
- **Test.** `TestIntegerIDWithDecimalPlacesIsRefusedUnlessQuoted`.

**Independent check.** On real processes, a file with `4711.00` that 7ebecb2 paid is refused, and repeats once the ID is quoted. The first escape, an apostrophe, caused [W521](w521-escaped-id-differs-between-builds.md).
