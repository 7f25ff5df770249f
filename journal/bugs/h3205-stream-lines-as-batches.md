# H3205: the payment stream treated independent lines as all-or-nothing batches

An independent test of the gateway and a design review found these faults. W3009 and a part of H3202 have the same cause.

| Fault | Cause | Fix |
|---|---|---|
| One line's error went to its neighbors: an unavailable field, or a silent payee's 504 for lines that had settled | A batch has one error | `dispatch.Isolation`: the check withdraws single operations, and each reserved line waits by itself |
| Invalid IDs made valid lines time out, and a refusal was audited up to eleven times | The group was bisected, and each step ordered a read and logged | A line is parsed once. One that can only be a repeat or an error is sent as a single request, at most 64 at once |
| A strict stream paid over a thousand lines after a refusal (W3009) | Only refusals that need a record stopped a group, and the stream looked after the execution | `IsolationStop` ends a submission with the first row that may be refused, and the next waits for its outcome |
| 64 streams took the rate from 200,000 to 19,000 a second, and starved other tokens | They filled the dispatcher's queue, and each group was parsed again every 20 ms | All streams share 65,536 lines, in turn. The rest waits in the sockets |
| 8 streams of 48 kB took 780 MiB (H3202) | A goroutine for each invalid line or change of the fence | A failed line needs none, and a stream has at most 256 for submissions |
| Four unread streams blocked other tokens' streams | They held the whole upload budget | One token holds at most 64 of its 96 MiB |
| Back pressure ended a stream over HTTP/2 | The read deadline stayed set between reads | It is cleared after each read |
| A removed member's line got 503, not 410, and 401 and 403 had no audit line | The stream had its own conversion of errors | It uses that of single requests |

A panic on a goroutine of a stream now ends its lines with 504 or truncates the response. One on a goroutine of the term ends the term.

## Decisions

**The ordinary queue, not the path of single payments.** `SubmitEach` hands every unusual row back to its caller, which loses the order. A resend after a break consists of such rows,
because they are pending. So isolation is a mode of the ordinary check, and it passes through the search for originals unchanged.

**A date that only the ledger can refuse.** The gateway's cutoff may be a day old, so in a strict stream a date that may have expired ends the submission too. Later rows with the same or an earlier date
stay in it: if the first has expired, so have they. Without that, a file with the oldest valid date would take one block for each row.

**A strict stream needs no pin.** A pin keeps a refused row from executing after later rows, and now none follows it. The line therefore gets its refusal, where it got `stale_fence`.
A return is refused only while its batch executes, so a strict stream sends each alone.

**A standby** forwards the lines as a batch with one more header, and the response lists the failures beside the outcomes. A paying gateway of v0.5.0 ignores the header, and its response is the case without failures.
Its faults then remain, including W3009. Sending it one line at a time would be exact, but would slow a stream to one line a block during an upgrade. A takeover was rejected too, since the standby's outbox may be far behind.

## What remains

A line that waits for its payee keeps the decoded form of its whole group, which is several times its charge to the stream's window. Two tokens whose callers do not read can still hold the upload budget for 30 s.

## Tests and cost

`paymentstream_isolation_test.go`, `TestStreamHasNoDeadlineBetweenReads`, `TestPanicInTheCheckOfARequestEndsOnlyTheTerm`, `TestStreamThroughAStandbyOfAPayerOfV050`,
and `TestEveryEntryGivesTheSameAnswers`, which runs one table of cases against nine entries, at the paying gateway and through a standby.

Four replicas, a separate gateway and the callers shared four cores. These are thousands of settled lines a second, in three alternating runs of 4 s.

| Load | Before | After |
|---|---|---|
| One sequential stream | 246, 235, 237 | 255, 272, 252 |
| One strict stream | 180, 217, 230 | 192, 200, 202 |
| Two unordered streams | 220, 257, 221 | 233, 232, 254 |

One run with 64 unordered streams settled 156,000 a second, and another token's payments took up to 0.6 s.
