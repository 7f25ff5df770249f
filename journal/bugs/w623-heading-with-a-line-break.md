# W623: a heading with a line break was read by its last line

- **Found by** an independent test of the connectors.
- **Symptom.** A first heading of the two lines `Customer` and `ID` was read as `id`, so two equal payments of one customer became one. `Invoice` and `Amount` was read as `amount`.
- **Cause.** The search for the header parsed physical lines, and took the first as a title.
- **Fix.** A line with an unpaired quote is parsed together with the lines back to the previous such line, if they form one record. The heading is then judged whole, as with a space in it.
- **Test.** `TestHeadingWithALineBreakIsReadWhole`. The fix has no cost.

**Independent check.** The first cases hold on real processes, but see [W733](w733-line-break-in-the-last-heading.md). 430,000 fuzzed files caused no panic, and time grew linearly for eight kinds of large file.
