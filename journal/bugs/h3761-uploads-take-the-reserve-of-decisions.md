# H3761 and H3762: a payee at its connection limit could not decide

An independent check of [H3723](h3723-pacs002-refused-at-connection-limit.md) found both on real processes. The gateway had 1,024 open files, and 900 of its own instant payments waited.

**H3761.** Sixty callers sent pacs.008 messages whose bodies followed the header after 50 ms. All 51 decisions in JSON then got 503, and none of 60 before the fix of H3723.
That fix charged a message to the reserve of decisions before its body showed its kind. The gateway now reads the start of the body first, and charges only a pacs.002.

**H3762.** A reserved stream that had ended got 503 when it reconnected, so the payee could not learn which payments to decide. Only decisions had an exception.
Reads of reserved payments, as a stream or in pages, now have a share of their own, because a stream keeps its connection.

**Cost.** A quarter of the reserve for refusals remains for other calls, where it was half. A stream beyond the limit can stay open after the load has ended.

Tests: `TestOnlyAMessageWithDecisionsPassesTheConnectionLimit` and `TestReservedStreamsPassTheConnectionLimitBesideDecisions`.
