# A slow batch of returns never finished

Reproduced by an independent test. A file returned 10,000 payments by an `EndToEndId` that 1,000 shared. The search took over the gateway's 10 s, and each retry began it again.

A batch now executes in [segments](w25-return-of-an-earlier-row.md) of at most 1,000 returns, so a timeout wastes the search of one segment, and a retry finds the
earlier ones in the outbox. Splitting in `submit` would have helped only that client. Returns that share an identifier also share one read of its records, where each had decoded all of them.
The file settles in 1.7 s on three shared cores (one run).

A batch of 10,000 returns takes ten times the round trips. Refused returns leave no record, so a retry searches for them again.
`TestBatchOfReturnsKeepsItsProgressWhenALaterOriginalIsSlow` fails without the segments.

**Independent check.** The change was read and the original case passes. No further trigger was run.
