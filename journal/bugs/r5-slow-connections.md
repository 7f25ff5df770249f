# The fetch window took a slow connection for a full link

**Found by** an independent test of rejoins under CUBIC. 7.2 MB took 22 to 40 s at round trips of 220 ms, and 19 to 32 s at 60 ms with 2% loss.

**Cause.** The window is the delivery rate times a target latency. That assumes that a response is slow only if it shares the link. A chunk of 156 KB is
indivisible, and takes one connection four round trips in slow start, or twelve at 2% loss. Three things then kept one request in flight:

- The target was capped at 0.5 s, and the timeout at 1 s.
- A window below one chunk admitted one request.
- A measurement ended after one window, which was one response, so the measured rate was always that of one connection.

**Fix.** A connection is assumed to deliver as little as 4 KiB per round trip. The window admits as many requests as its rate needs of such connections,
up to the 8 to 32 into which it was always meant to be divided. Measurements and timeouts cover that many responses, and the distance is no longer capped.

| Option | Result |
|---|---|
| The measured loss in place of a constant | Not built: loss is known only after seconds of traffic, and a full link has loss too |
| Shrink only if statuses show a queue | Not built: jitter shows one, and a link that is shared by connection does not |
| The count of connections alone | 11.6 s at 2% loss in the link model. This exposed the third cause |
| The count from the last measured rate | 12.6 s at 150 ms and 2%: it starts at two requests |
| The count from the window (chosen) | 5.8 and 7.2 s, against 32 and 41 s before |

**One passing run had proved little.** Repeated on real processes, the lossy case exceeded 10 s in half of the runs. The bytes that each peer had sent showed two more causes.
The first f+1 peers to reconnect certify the target, and the others do not hold it. A peer that had one timeout was asked last, so requests piled up at a few.

| Change, cumulative except for the first two | Rejoins at 2% loss, s |
|---|---|
| None, with 6 KiB per round trip | 5.6 to 14.1 in six runs |
| Replace a target with few holders during the download (removed) | 6.8 to 19.1. Chunks that were already fetched have tiny differences, which misled the estimate into requests of 1.3 MB |
| Wait up to 1.5 s for a target with more holders, before the download | 7.6 to 16.8 in twelve |
| At most two slow requests per peer; no demotion for a delay that loss explains | 6.5 to 10.7 in eight |
| 4 KiB per round trip, so that one low measurement idles no connection | 5.3 to 6.9 in eight |

**Elsewhere.** A test with indivisible chunks on thin links found [a transfer that never ends](r20-expired-requests.md).

**Cost.** A distant replica on a thin link has more chunks in flight at the start, which compete with live batches. A silent peer can hold a chunk for longer than 1 s.

**Tests.** `TestSlowConnectionsAreNotTakenForAFullLink`, `TestLargeChunksAreSpreadOverSlowConnections` and `TestPeersThatReconnectLateServeALongTransferToo`.
The distant case takes 4 s. Plain TCP needs about 5 s for the bytes of the lossy one.

**Independent check.** One run each on real processes: the distant case took 3.6 s with CUBIC and 3.3 s with BBR, and the lossy one 5.5 s and 1.4 s. The documented bound of a rejoin had omitted the wait for holders.
That wait, [R261](r261-wait-for-holders.md), has been replaced by a move to a checkpoint that [late peers](r340-late-peers.md) hold.
