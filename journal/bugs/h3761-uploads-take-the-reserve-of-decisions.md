# H3761: uploads took the reserve of decisions

An independent check of [H3723](h3723-pacs002-refused-at-connection-limit.md) found it on real processes, with [H3762](h3762-reserved-stream-refused-at-connection-limit.md). The gateway had 1,024 open files, and 900 of its own instant payments waited.

Sixty callers sent pacs.008 messages whose bodies followed the header after 50 ms. All 51 decisions in JSON then got 503, and none of 60 before the fix of H3723.

**Cause.** That fix charged a message to the reserve of decisions before its body showed its kind.

**Fix.** The gateway reads the start of the body first, and charges only a pacs.002.

**Test.** `TestOnlyAMessageWithDecisionsPassesTheConnectionLimit`. An independent check saw it fail when a message is charged before its kind is read, and when the kind is not checked.
