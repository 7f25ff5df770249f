# H14: HEAD of a followed stream leaked its slot

**Found by** a second independent test of the clients.

**How it showed.** After 16 such calls, every stream got 429.

**Cause.** net/http discards the body, so the stream never saw a failed write.

**Fix.** HEAD gets the headers, and the stream does not start.

**Elsewhere.** Every other answer ends by itself.

**Tests.** `TestHeadRequestOfAFollowedStreamEnds`.

**Independent check.** The change was read and the original case passes. No further trigger was run.
