# W620: a CSV file that a spreadsheet split at another separator paid wrong amounts

- **Found by** an independent test of the connectors, and confirmed with LibreOffice Calc's default settings.
- **Symptom.** A spreadsheet that opens a semicolon file at commas saves `a1;A;B;12,05` as `a1;A;B;12,5`, and `submit` paid 12.50. A padded ID, such as `b2,` or `;c1`, paid again. So did `“w2”` under the heading `“id”`.
- **Cause.** Headings are compared without punctuation. That also dropped the padding of the header, which is the only evidence of the damage.
- **Fix.** A header that begins or ends with another separator is refused, as is a heading in other quotation marks. Account files and exports share the check. Padding with tabs stays accepted: values are trimmed, and no amount has a tab.
- **Not detectable:** a header that has as many commas as its widest row gets no padding.
- **Tests.** `TestHeaderThatAnotherSeparatorPadsIsRefused`, `TestHeadingInOtherQuotationMarksIsRefused`.
- **Cost.** Such a file is refused even if no value changed.

**Independent check.** The first cases hold on real processes. Padding inside the header still paid: [W735](w735-gaps-in-file-checks.md).
