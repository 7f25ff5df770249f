# Stated rules in place of guesses in payment files

## Problem

Five open bugs (W730, W731, H771, H865, H866) were in code that guessed what the author of a CSV file meant. Each of the last three was caused by the fix of
an earlier guess. The XML reader had the opposite fault: it refused every unknown element inside a message, and skipped everything outside. A SEPA bulk file
with `TstCode` `T` paid (W1004).

## Decisions

| Subject | Before | Now | Rejected |
|---|---|---|---|
| Comments | Rows were compared by their number of leading `#`, so a file of only commented rows paid | An unquoted first field with a marker is refused. The writer quotes such fields, so exports need no exception | Refusing all leading punctuation stops references such as `/INV/7` and negative amounts |
| Last line | Any last field was accepted | Refused without a line break if its form is shorter than in every earlier row | Requiring the line break refuses ordinary files. Comparing plain lengths refuses `5.00` below `1250.00`, and `Rent` below `Invoice 1001` |
| Title dates | A date without a year meant its nearest occurrence, and four patterns rewrote ranges | Only a date with a year counts | Interpreting no title at all would pay `Amounts in USD` in euros |
| Values of several lines | Refused if they also read as rows | The same, unless `--expected-count` is given | Requiring the count for every such value refuses ordinary addresses, so the test for rows inside a value stays |
| Envelopes | Skipped, with a search for messages in CDATA, Base64, gzip and ZIP | An element without children must be descriptive or checked. The search is deleted, because such text is in an unknown element | Adding only `TstCode` and `NumCTBlk` leaves every other network's test flag |

The rules for the last line and for title dates proved too weak; see [W3012](bugs/w3012-ambiguous-files.md).

## What remains

- A cut between rows leaves a valid file. Only control totals show it.
- A firm's own envelope needs `--ignore-element` for its header. The name of an element that only contains others is not read.
- A complete file without a final line break is refused if only its last row has `12.5` for `12.50`, or an empty last value.

Most names of the SEPA, SWIFT Alliance and ISO 20022 header elements were compared with public sample files, and none with a schema.
A wrong or missing name costs a refusal that names the element.

## First attempts that failed

An independent test broke two of the rules as first written.

- A year of two digits counted only after the same separator as between day and month. `25 Feb '27` and `Feb 25, 27`, which v0.4.0 refused, paid (W1102). Now only a dash or slash must repeat.
- Nothing below a descriptive element was checked, `FileBusDt` counted as descriptive, and a file could end after an `AppHdr` (W1103).

## Checks

149 variants of two CSV files and one pacs.008 file, as spreadsheets and editors save them, gave the same results as under v0.4.0. So did eight public
pacs.008 samples, three of them in envelopes.
