# W17: nginx hid a truncated statement

**Found by** an independent test of suspected faults.

**How it showed.** With a TLS upstream, curl exited with 0 after the gateway was killed.

**Cause.** HTTP/1.0 ends an answer by closing, and nginx takes the reset of a TLS connection for a regular end.

**Fix.** For TLS with HTTP/1.0, the gateway writes the statement twice from one head: first to count it, then with `Content-Length`.

**Rejected.** A temporary file needs gigabytes of disk. Chunked encoding is not allowed in an answer to HTTP/1.0.

**Cost.** Twice the work and a later first byte, in that configuration only. A `resumable` statement and a stream have no fixed size; their callers read the last line.

**Tests.** `TestStatementOverTLSAndHTTP10StatesItsSize`.

**Independent check.** The change was read and the original case passes. The first pass can [outlast the read timeout of nginx](h230-counting-outlasts-nginx.md).
