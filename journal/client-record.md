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

## The bugs of v0.5.0

An independent check ran the record with `-binary` against v0.5.0. Of four bugs that it was meant to find, it found only W3004: it had no failing disk, no takeover, and no lookup at the end of a window. Those were added, and the clients and faults of the earlier runs are unchanged.

| Bug | Run and promise | Seeds that find it on v0.5.0 | Seeds that pass on this build |
|---|---|---|---|
| W3001 | The failing disk, `final-404` | 5 of 5, and 0 of 4 if the slow writes succeed | 20 of 20 |
| W3002 | The takeover, `returned-once` and `true-creditor` | 5 of 5, each with both | 20 of 20 |
| W3004 | `current`, `valid-responses` | 5 of 5 | 5 of 5 |
| W3008 | Instant payments, `held-in-window` | 5 of 5 | 12 of 12, and as many with participants |

W3001 needs a narrow overlap. Six runs with the usual clients, short days and all reads of the process delayed missed it. It showed when only the files of records were slow, and clients with a fresh fencing token kept the dispatcher reading.
The record does not show the second return of W3001, or the return by the reservation's date of W3008.

The first check of `held-in-window` also failed on this build, once in 12 runs. That payment was reserved for three business days, so its record had left the window of two before the decision. A deadline is at most a minute ahead, so
only a trial cluster can have that case, and the ledger deliberately retains no such partition. The check now excludes it.

## What went wrong

- The first Python example took any 4xx for a refusal. The test missed that, because its proxy failed only with 502 and 504. It now sends 404 and 408 too.
- The checker at first reported a cancellation that v0.4.0 shows as `invalid_amount`, and lacked a route that `submit` calls.
- With 720 clients on four shared cores, two runs completed no batch. Each client now completes its first workload.
- A run with a planted defect also showed an unrelated false refusal. Its record was deleted unread. A directed test then produced
  that symptom: a new submission of a batch repeated the refusal that a late copy of an earlier submission had recorded. Such a record now has no reason.
