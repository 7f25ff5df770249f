# W520: a date range in a title refused an ordinary file

- **Found by** an independent test of the fix for [W441](w441-more-files-paid-against-their-meaning.md), which extended it to every dash.
- **Symptom.** A file that 7ebecb2 paid was refused under `December 1–31, 2026` or `1 Dec – 31 Dec 2026`, for the date 2031-12-01. So was one under `Gesamtbetrag 3 Mio. EUR`.
- **Cause.** The last day of the range was read as a year of two digits. The words before a quantity lacked the usual names of a total.
- **Fix.** A range is read as two dates, and either refuses the file if it is in the future. `total amount`, `total of`, `Gesamtbetrag` and `Gesamtsumme` introduce a quantity.
- **Still refused,** since each can state a future date or another currency: `09012027` on 9 January, `8 Jan, 45 payments`, the sort code `20-11-45`, and `Sterling Ltd`. A column with the date or currency ends that.
- **Tests.** `TestEndOfADateRangeInATitleIsNoYear`, `TestTitleUnitAfterANumberOrBeforeTheCurrencyIsRefused`.

**Independent check.** Of 26 titles with past dates or totals that 7ebecb2 paid on real processes, three were still refused, and the new words hid a unit after a year: [W673](w673-misread-titles.md).
