# H865: a number after a spaced dash in a title counts as a year

- **Found by** an independent check of the fix for [W673](w673-misread-titles.md).
- **Symptom.** Files under `Dec 1 - 31 payroll` or `Jan 8 - 30 payments`, which 7ebecb2 paid, are refused for dates of 2031 and 2030. `Jan 1 - 15 payroll` pays before 15 January.
- **Cause.** Before other text, that number is read as a year. It can also be a count or the end of a range, and the three have the same form.
- **Test.** `TestNumberAfterADateAndASpacedDashIsNoYear` has an expected failure for each title, and asserts the titles that the attempts broke.

**Three failed attempts,** each broken by an independent check:

1. The number is never a year. It is a count before a word such as `payments`, and otherwise ends a range if it is 28 to 31. `Jan 1 - 31 salary payments` then paid on 9 January.
2. The same without the words. `Dec 1 - 31 payroll 2027` paid in January 2027.
3. The number also counts as a year if the title has two digits elsewhere. `Dec 25 - 27 due` paid, and `Jun 1 - 15 payroll 2026` and `Jun 5 - 26 payroll` were refused.

All were undone, because an early payment is worse than a refusal that names the title.

An independent check found that the undoing restores `title.go` of 6b943aa, and changes no test of that commit.

**Closed after v0.4.0.** A date without a year is no longer interpreted. See [file-rules.md](../file-rules.md).
