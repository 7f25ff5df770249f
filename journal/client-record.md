# Evidence that late copies do not pay

## Problem

Each earlier fix for late copies came with a directed test, and the next review found another interleaving. Ordered records and
cancellation needed evidence that does not depend on someone thinking of the case.

## The model

Numbering requests and blocks would have bounded the search to a few requests, so that was not built. A violation needs only one copy
and one response, so `model/records.pml` tracks one of each and reduces sequences to two values. Requests and takeovers are then
unlimited. The payment scenario has 2.1 million states at three days and 7.0 million at five. With `-O2` and four days, the checks took
25 s on four cores, mostly in the compiler; three days, and `-O0` for the planted bugs, took 11 s.

Arguing the design case by case, and then modelling the gateway's first written rules, gave these additions:

- A repeated 409 needs a new record, because a copy may have a newer token than the retry.
- A 404 must see a request that has reserved its ID but is not yet accepted, and must not read the queue of an ended term.
- A later 404 must not hide a 409 from the retry of a batch.
- Tokens must become stale when records expire.
- A batch loses its order across a takeover between v0.4.0 and this release. Keeping `Viewsync-Business-Day` fixed that for dates. For `duplicate_id` it remains as W61.

## The client record

The proxy records, not the client. That covers programs that cannot be instrumented, such as `submit` of v0.4.0, and it records the
gateway's response to a late copy, which no client sees. The checker takes its bounds on the business day from the record, not from a clock.

On v0.4.0, 17 runs broke none of that release's own promises. Held to the new ones, it paid 7 to 40 late copies after a 404 in each of
the five runs that were checked so, of 6 to 15 s.

Eight defects were planted in the gateway, one at a time, and run on protocol versions 4 and 5:

| Defect | Default run: 6 s, 36 HTTP clients | 20 s, 180 clients |
|---|---|---|
| Records are ignored | Found | |
| A 409's record expires after one window | Found | |
| A status change ignores its account's records | Found | |
| A 404 ignores the queue | Found | |
| The floor is ignored | Missed | Found |
| A status record expires | Missed | Found |
| A batch gets no pin | Missed | Found |
| A retry ignores earlier refusals | Missed | Found |

So the run in CI is a smoke test, and a change to these rules needs the long runs. The records of status changes and of future dates
were afterwards limited to one window on purpose, and the checker's promises were narrowed to match.

On 50f8782f, `-run Promises -parallel 4 -seed 300 -seed-count 16 -duration 20s -clients 30` passed all 64 runs at the first attempt, with
509,697 exchanges and 1,045 faults. 4,002 payments had a late copy after a 404. One run showed W61.

## What went wrong

- The first Python example took any 4xx for a refusal. The test missed that, because its proxy failed only with 502 and 504. It now sends 404 and 408 too.
- The checker at first reported a cancellation that v0.4.0 shows as `invalid_amount`, and lacked a route that `submit` calls.
- With 720 clients on four shared cores, two runs completed no batch. Each client now completes its first workload.
- A run with a planted defect also showed an unrelated false refusal. Its record was deleted unread. A directed test then produced
  that symptom: a new submission of a batch repeated the refusal that a late copy of an earlier submission had recorded. Such a record now has no reason.
