# Input that was ignored

## Problem

Findings A3 and A7. The readers took the columns and elements that they knew, and dropped the rest. A future execution date, an expected member or the purpose `return`
had no effect, and the payment settled at once.

## CSV and XML

| Option | Result |
|---|---|
| A list of dangerous names | Never complete: the finding's `Requested Execution Date` was one word away from a known heading |
| A warning | The money has moved by the time anyone reads it |
| Refuse all that is not known, unless the caller lists it | Chosen |

In XML the known elements include the descriptive ones, since parties, agents and `ChrgBr` are mandatory. The list was drawn from the schemas of pacs.008 versions 1 to 12
and pacs.004 versions 1 to 13. Of eight public sample files, the six that were accepted still are, and the two without accounts are still refused. One of the six names
an intermediary by BIC, so agents outside the cluster had to count as descriptive.

The search for a foreign currency stays for ignored columns. Otherwise the upgrade step, `--ignore-column Währung`, would have removed a check.

## Exports

An export lacked the date, so after the duplicate window its row paid again as an undated payment. Adding the missing columns was the first plan, and was not enough:

- A spreadsheet turns the ID `007` into `7`, and the reader trimmed ` 007 `. Each is a new payment.
- A row with `future_date` has not used up its ID, and would pay a day later.
- An export of another cluster has the same member numbers.

One checksum over the cluster, member, position and content refuses all of these, and is absent where the ID is not recorded. A return cannot be sent again from its row,
because a gateway recognizes it by a digest of the first request. So returns are looked up, and with them fundings and defundings, which a batch does not take.
