# W735: three damaged or dated files still paid

**Found by** an independent check of the fixes for [W620](w620-csv-saved-with-another-separator.md), [W622](w622-appended-part-dropped.md) and [W673](w673-misread-titles.md), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `12,05`, saved as `12,5`, paid 12.50 once a column was added after the padding | Only the ends of the header were checked | Every heading is checked | `TestHeaderThatAnotherSeparatorPadsIsRefused` |
| XML after a UTF-16 CSV file with an ignored last column was dropped | Only appended rows were recognized | A message tag counts too | `TestAppendedPartOfAnotherKindIsRefused` |
| A file under `Feb/25/27` paid in January | Slashes needed a year of four digits | Two digits count after two slashes | `TestTitleDateThatBeginsWithItsMonthAndHasNoSpaceIsRead` |

**Cost.** Any heading that begins or ends with a separator must be changed.
