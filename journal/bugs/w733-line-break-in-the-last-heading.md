# W733: a line break in the last heading, or before a currency, refused the file

- **Found by** an independent check of the fix for [W623](w623-heading-with-a-line-break.md), on real processes.
- **Symptom.** The heading `Amount` above `(EUR)` was refused, although the manual accepts line breaks in headings. So was a heading of two lines after the required ones.
- **Cause.** The search ended at the first line with all required columns, even inside quotes. Only a space could precede a currency.
- **Fix.** The header does not end inside quotes, and a line break may precede the currency, which is checked as before.
- **Cost.** A last heading whose quote is never closed is refused.
- **Test.** `TestLastHeadingAndAmountHeadingMayHaveALineBreak`.
