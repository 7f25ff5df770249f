# An unreadable checkpoint object was never repaired or reported

Found by an independent test of the operator's tools. One object of a 189 MiB checkpoint failed every GET. The status kept promising a recovery from
the checkpoint, and after a lost outbox a resent payment got no outcome.

The read-back moved its cursor past the failed object, so the next round succeeded and reset the problem. It now resumes at that object. After three
failed rounds the object counts as damaged, is logged, and is uploaded again. A failed size check no longer skips the read-back.

One failed read must not cause a repair, and a round that cannot read the manifest or the listing resets the count.

Cost: three failed reads of an intact object cause one upload, during which the gateway counts the checkpoint as incomplete.

Test: `TestUnreadableObjectIsUploadedAgainUnlessTheWholeStoreFails`.

An independent check saw the test fail without the fix and the first case pass. It found that [a failed repair deleted intact objects](h930-repair-deletes-intact-object.md).
