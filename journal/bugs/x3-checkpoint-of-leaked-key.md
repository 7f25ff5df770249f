# A checkpoint of a leaked key survived the rotation

Suspected in a review of the documented limits, and then reproduced. A copy of `client.key` committed the hash of an altered manifest. After `keys rotate` the gateway
replaced its intact outbox by that checkpoint, and a resent payment settled twice.

The ledger's hash was the only proof of a checkpoint. Any key of the member can commit one, and only a suspension drops it.

The publisher now stores a signature of the hash, and only that of the current gateway key makes a checkpoint trusted. Any other is restored unsigned, so its records must
match the ledger's digests and its index is rebuilt. It replaces intact records only if history is missing. Nothing can prove its incoming index, which is neither restored
nor carried into a signed manifest. The signature is an object of its own, so a gateway of 7ebecb2 still reads the manifest.

A ledger rule that drops the hash at a rotation was considered. It would not protect clusters of protocol version 3, or the time before the rotation. And a member that lost
its disk just after a rotation could not pay without its oldest history.

Cost: from a rotation to the next publication, normally a minute, a lost disk takes the time of an unsigned copy. So does the start of a sole gateway whose key was rotated
while it was stopped, which also rebuilds its incoming index.

Payments of protocol version 1 have no digest in the ledger, and their proof had the same mistake: any key of the member could sign it. Only gateway keys now can. A rotated one
still proves the gateway's own files, since those keep their first signature. So a member with such payments that has changed its gateway key restores no unsigned checkpoint.

Tests: `TestCheckpointThatAClientKeyCommittedHidesNoPayment`, `TestForgedCheckpointDoesNotReplaceAnIntactUnsignedOutbox`, `TestUnsignedCheckpointIsProvedWithoutHistory`,
`TestCheckpointOfARetiredKeyIsReplacedAndNoneOfItsPartsIsSigned`, `TestClientKeyCannotProveThePaymentsOfVersion1`, `TestUnsignedCheckpointIsRefusedIfARetiredKeyCouldProveIt`.

## Independent check

A running gateway kept trusting a checkpoint that a copy of its own `gateway.key` had signed, and signed it with the new key: with the real programs a resent payment settled twice after `keys rotate`.
A manifest's signature now says whether the content was restored. That outlasts appends and restarts, no other key signs such content, even in an upload that spans the rotation, and the rotation makes the open store unusable.
The changes to the existing checkpoint tests are as strict as before, or stricter.

Cost: the first rotation after a restore costs a sole gateway the full proof and a rebuild of its incoming index. A proof in the background would leave wrong answers until its end.
Test: `TestRotationEndsTheTrustOnlyInARestoredStore`.

In a second independent check that case passed, and a review of restarts, index rebuilds and uploads found no path on which a new key signs restored content without a proof.

Payments of protocol version 1 needed [a further fix](x102-forged-payments-of-version-1.md).
A running gateway also keeps trusting files that the holder of the key had put on its own disk; a rotation while it is stopped proves them.
