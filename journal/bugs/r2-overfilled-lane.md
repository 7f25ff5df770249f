# R2: a full lane occupied the event loop

**Found by** an independent test of Byzantine replicas.

**How it showed.** One origin filled its lane with 37,800 empty batches, within its budgets, and kept sending. No payment was saved for a minute.

**Cause.** Each batch beyond the limit traversed the whole lane twice, to find the run and the batch to evict. A frame held 2,048 of them.

**Fix.** An eviction frees a margin of one empty batch for every 16 items that it traverses. Its time is thus proportional to the weight for which the
origin is charged. In the test, a batch causes a traversal of under 20 items instead of 2,443. A lane of under 16 batches has no margin.

## The same mistake elsewhere

| Work that a peer could lengthen | Change |
|---|---|
| Forwarded batches that await their check were in a list, which each of them searched twice | A map |
| Copies of one forwarded batch were each verified | One is; `TestCopiesOfAForwardedBatchAreVerifiedOnce` |
| Dropping an incarnation moved the rest of the lane once for each batch, and so did each committed batch | One move, and none |
| Entering a view started the signature checks of every held batch, at nobody's charge | 512 KiB of each lane, and more as the leader selects them; `TestViewChangeChecksOnlyTheStartOfAFullLane` |
| A `LaneRequest` can traverse a lane once | None: one frame causes one traversal, and is charged for it |
| Inventories, obligations, awaited lanes and failed relays | None: each has a fixed limit |

## Not changed

A frame is still charged at most 40 ms of the machine. The meter reads elapsed time, so without that limit a pause of the receiver would be charged to whichever
correct peer it was reading, n times over. The work of one frame is bounded instead. A margin counted in batches, not weight, was rejected on paper:
replayed large batches would then evict the small ones of a correct origin's run.

**Cost.** A lane that overflows loses up to a sixteenth more of its batches, which are fetched again if they are ordered.

**Test.** `TestOverfilledLaneIsTraversedInProportionToTheReceivedWeight`.

## Independent check

The original case passes, with a longest wait of 0.5 s. A digest covers the signature, so a forged copy cannot displace a forwarded batch that awaits its check. No existing test changed.
