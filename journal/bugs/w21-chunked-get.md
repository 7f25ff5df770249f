# W21: a GET with a chunked body was accepted

**Found by** an independent test of the clients.

**How it showed.** It got 200.

**Cause.** The check was for a positive `ContentLength`, which is -1 for a chunked body.

**Fix.** Any length but 0 is refused.

**Cost.** None.

**Tests.** `TestGetWithAChunkedBodyIsRefused`.
