# R1204: a leader fetches a withheld lane too slowly

Open. [A review](../timing-review.md) found it, with two faulty voters that send the leader no batches and answer no lane request. `withheld_batches_test.go` has its expected failure.

**Seed 8010302 of de7f2bef** shows a variant with one faulty voter of four. The leader had quarantined that voter for an invalid signature, and so dropped its batches, while the followers held and acknowledged them.
The leader fetched that lane from the followers in five responses of 4 to 8 batches, 0.17 to 0.28 s apart, although each answer took about 25 ms. The origin sent about 40 batches a second, so the backlog grew, and a correct
follower sent SUSPECT for the deadline. The run ends at that check. No safety check had failed.

**Likely cause.** A response ends at 256 KiB or at the first batch that is younger than the push timeout, and the leader waits again before it asks for the rest. That the first case has the same cause is a guess.

**Not tried:** the leader asks again at once after a response that was not empty.

```sh
go run ./cmd/viewsync-simulate --first-seed 8010302 --seed-count 1 --liars always --trace
```
