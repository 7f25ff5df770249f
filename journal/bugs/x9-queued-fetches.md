# X9: a removed member read later blocks

**Found by** an independent test of the core. A removed member received about 280 payments that were ordered 20 s after its removal.

**Cause.** A fetch was authorized when it was queued. The member asked for future blocks, and kept its own queues suspended by a flood until they existed.

**Fix.** The fetch server owns the check, and repeats it before it sends any response. Clearing the queues at an epoch change would have missed a read that is already running.
There is no cost.

**Test.** `TestRequestQueuedBeforeARemovalReadsNoLaterBlock`.

## Independent check

The original case passes on real processes, and a review of the change found no fault. No existing test changed.
