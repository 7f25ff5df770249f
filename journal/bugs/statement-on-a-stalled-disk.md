# A statement request outlasted its timeout

- **Symptom.** A request with `timeout_ms=100` had no response after 2.1 s, at a gateway whose disk was stalled.
- **Cause,** by reading. The statement's reader opened, read and wrote the statement index on its own goroutine, and the request waited for that goroutine.
  A context cannot interrupt a system call. Streams and the incoming index use the same reader.
- **Fix.** Each access runs on another goroutine. The reader abandons it when its context ends, or after a second, and then reads from history, since the index is a cache.
  No access starts while another is stalled, so the abandoned goroutines are those of one second.
- **Rejected.** Honouring only the context would have turned every statement into a timeout for as long as the disk stalls.
- **Test.** `TestStalledIndexDelaysNoTimeoutAndStopsNoStatement` blocks every access with a FIFO. The original run was not repeated, so a second cause is possible.
