# H865: a number after a spaced dash in a title refused an ordinary file (narrowed)

- **Found by** an independent check of the fix for [W673](w673-misread-titles.md).
- **Symptom.** Files under `Dec 1 - 31 payroll` or `Jan 8 - 30 payments`, which 7ebecb2 paid, were refused for dates of 2031 and 2030.
- **Cause.** Before other text, that number was read as a year.
- **Fix.** It is never a year. From 28 to 31 it ends a range; otherwise it is ignored. The first title now pays on real processes, and seven with a future date or a unit are still refused.
- **Open.** `Jan 8 - 30 payments` is refused until 30 January, because it has the form of the range `Jan 1 - 31 payments`. Ignoring every such number would pay that file early. `Jan 1 - 15 payroll` pays from 1 January, as it did before.
- **Test.** `TestNumberAfterADateAndASpacedDashIsNoYear` fails without the fix, and has an expected failure for that title.

**Independent check.** The first fix took a number before a word such as `payments` for a count. On real processes `Jan 1 - 31 salary payments` then paid on 9 January, so that exception was removed.

**Second independent check.** On real processes the fix paid `Dec 1 - 31 payroll 2027` in January 2027. If a title has two digits elsewhere, the number after the dash now also counts as a year, as it did before, and that file is refused.
`TestSpacedRangeWithAFutureYearElsewhereIsRefused` fails without this, and has an expected failure for `Dec 1 - 31 payroll 2026`, which is refused too.
