# R110: responses of a large cluster exceeded the message size

**Found by** a review of the code. A unit test confirmed it; no cluster of that size was run.

**How it showed.** A response with 400 headers of 683 clock readings each exceeded 16 MiB, which a peer refuses. By arithmetic, 2,048 headers do so from about 130 voters.

**Cause.** The estimate of a header's size omits its clock readings and epoch change. Responses for history use it too.

**Fix.** A server adds both, and takes no further item from 5 MiB on.

**Rejected.** Correcting the estimate: requesters use it to check a response, so mixed builds would disagree.

**Cost.** The requester counts such a response as partial, and prefers other peers for a while.

**Tests.** `TestResponseOfALargeClusterFitsInAMessage` in `repair` and in `backfill`.

**Independent check.** The change was read, with no find: both servers always take the first item, so a requester progresses. No existing test changed.
