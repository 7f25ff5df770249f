# One rule for payment IDs

## Problem

The file readers trimmed an ID and the HTTP API did not, so `"ORD-7     "` from a `CHAR(n)` column paid twice (W1001). So did an ID that gained a zero-width space
or another normal form. Two equal payments with the ID `NULL` were both reported as settled, and one was paid (W1002).

## Options

| Option | Verdict |
|---|---|
| Normalize at every entry | No. A file that v0.4.0 paid under the unclean ID would pay again under the clean one, at a v0.4.0 gateway |
| Refuse every unclean ID | No. The rerun of a paid file is refused, its author corrects the ID, and it pays again |
| Look up the padded spellings of each new ID | No. That is up to 35 more index reads for each payment, and covers only trailing spaces |
| **Refuse it unless it is saved in exactly that spelling, and index saved IDs under their clean spelling too** | Chosen |

`payment.ValidateNewPaymentID` is the rule. It allocates nothing, and took 124 ns for a UUID on a busy machine. `payment.CleanPaymentID` is only ever an index key.
Its character tables are literal, because the key is stored and Go's Unicode tables change between releases.

The saved spelling must be exact. If an unclean ID were accepted whenever its clean spelling is saved, a client would check against a new gateway, fail over to a
v0.4.0 gateway, and pay there.

A reader that skipped `NONREF` in `TxId` and took the next element, as it does for `NOTPROVIDED`, would give a paid file new IDs. It refuses the file instead.

## What remains

- If v0.4.0 saved a payment under `NULL`, an equal payment under `NULL` is still its repeat. A rerun and next week's order have the same bytes.
- The ledger matches the fundings of an earlier settlement agent by their exact ID. A new agent cannot repeat one with an unclean ID, and its clean spelling counts as new.
- Letters that look alike, such as Latin and Cyrillic `A`, and a spreadsheet's leading apostrophe make different IDs.
