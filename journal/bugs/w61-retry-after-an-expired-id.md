# W61: a retry reordered a batch after an ID had expired

A row was refused, later rows executed, and the response was lost. The cause of the refusal ended, and the retry executed the row.

| Refusal | Between the attempts |
|---|---|
| `duplicate_id` | The dated holder of the ID or UETR expired |
| `ambiguous_original` | All matches but one expired |
| `unknown_original`, `return_exceeds_original` | A payment with the original's identifiers arrived, or the member inherited its account |

## Two mechanisms that ignored each other

Release v0.4.0 has the caller carry the refusals. `Viewsync-Batch-Sequence` holds a block, two bits of marks for each row, and a bitmap of
predecessors. The caller gets the marks before any later row executes, and originals that became returnable after the block are ignored.
[Ordered records](../refusal-records.md) replaced that. But v0.4.0 reads no record, and this release discarded the marks. So during an
upgrade, a retry at the other release reordered the batch, even seconds later if a day closed in between. The [client record](../client-record.md) showed it.

## Fix

The header is the only input of v0.4.0 that can refuse a row without using up its ID, so this release reads and writes all of it.

| First attempt, retry | Duplicate or ambiguous return | Unknown original |
|---|---|---|
| This release, v0.4.0 | Before protocol version 5, an attempt that lacks a row's mark is refused with it, before later rows execute | The pin has the block and now the predecessors |
| v0.4.0, this release | A marked row is refused, and every response keeps the marks | A pin below the floor, which a takeover from v0.4.0 raises, hides later originals |

A duplicate's mark arrives with the 412 that gives the batch its block, so it costs no further upload. Under version 5, no mark is written.

| Option | Why not |
|---|---|
| Record the refusal under the real ID, which v0.4.0 would see | That uses up the ID, which a new submission may use after the holder's expiry |
| Search the index with the cutoff of the pinned day | Tried for v0.4.0, and failed in 5 of 5 runs. The index drops the expired day |
| Predict the marks of duplicates within the batch | The earlier row may still be refused, and the mark would then be a false `duplicate_id` |

## The bound on retries, and why no gateway can remove it

A holder that executes after the attempt's check has no mark: an earlier row of the batch, or a concurrent request. It is held for a whole
duplicate window from then on, and any retry in that time finds it. So the order holds if the retries end within a window. The manual of v0.4.0
demands 20 hours, and that rule stays for as long as the member runs that release. Between upgraded gateways there is no bound.

No change to this release can lift the bound. Let H be a dated payment, D an undated one with the ID of H, and L any other.

1. A caller sends the batch [H, D, L] to v0.4.0. H and L execute, and D is refused in memory. No 412 carries a mark, and the 200 is lost.
2. Another caller sends the batch [H, L] to v0.4.0, and both execute.

Release v0.4.0 signs and stores H and L, and nothing of D. The ledger and every disk can therefore be equal in both runs. After the window, an
upgraded gateway receives [H, D, L] with `Viewsync-Batch-Sequence: 0`: the retry in run 1, and a first submission in run 2. The caller answers
each 412 alike in both. Run 1 requires that D does not execute. Run 2 requires that it does, because its ID is free. Equal state and input cannot give both.

## Tests

`TestBatchRetryAtAnotherReleaseRepeatsADuplicateAfterItsHolderHasExpired` runs both directions against the binary of v0.4.0. `pin_marks_test.go` covers
returns, with this release only. The expected failure `TestBatchRetryRepeatsADuplicateOfAnEarlierRowAfterThatHasExpired` is run 1 of the proof: v0.4.0 gives the caller neither a block nor a mark. The client record, whose days last seconds, now exempts only a duplicate whose holder was concurrent.

## An independent review of the argument

It holds: both runs leave equal state, and they require opposite results for D. The effect is the order of one row, and no second payment.
