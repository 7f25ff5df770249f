# H3762: a payee at its connection limit could not read its reserved payments

An independent check of [H3723](h3723-pacs002-refused-at-connection-limit.md) found it on real processes, with [H3761](h3761-uploads-take-the-reserve-of-decisions.md). The gateway had 1,024 open files, and 900 of its own instant payments waited.

A reserved stream that had ended got 503 when it reconnected, so the payee could not learn which payments to decide.

**Cause.** Only decisions had an exception from the limit.

**Fix.** Reads of reserved payments, as a stream or in pages, have a share of their own, because a stream keeps its connection.

**Cost.** A quarter of the reserve for refusals remains for other calls, where it was half. A stream beyond the limit can stay open after the load has ended.

**Test.** `TestReservedStreamsPassTheConnectionLimitBesideDecisions`. An independent check saw it fail without the exception, and with the streams in the share of the decisions.
