# W673: three kinds of title were misread

**Found by** an independent check of the fix for [W520](w520-date-range-in-a-title.md), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A file under `Feb-25-2027` paid in January | A leading month needed a space after it | Dashes count, and with a year of four digits also dots and slashes | `TestTitleDateThatBeginsWithItsMonthAndHasNoSpaceIsRead` |
| One under `Gesamtbetrag 2026 TEUR` paid a thousandth | The year was read as a quantity | 2020 to 2099 directly after a word is a year | `TestYearInATitleIsNoQuantity` |
| One under `Dec 1-31 payroll` or `Dec 1-31,,,`, which 7ebecb2 paid, was refused for 2031 | A range without a year had to end the title | Text or empty cells may follow | `TestEndOfADateRangeInATitleIsNoYear` |

**Cost.** A total of 2026 TEUR, or a batch number such as `JAN-01-45`, refuses the file until the title is changed.

**Independent check.** Of 15 titles on real processes, `Feb/25/27` paid early: [W735](w735-gaps-in-file-checks.md). `Dec 1 - 31 payroll` and `Jan 8 - 30 payments` read as dates of 2031 and 2030, and were refused: [H865](h865-spaced-dash-in-a-title.md).
