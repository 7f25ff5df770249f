# H110: some returns need the history of versions 2 and 3 (open)

**Found by** an independent test of the fix of W14, which causes it.

**How it shows.** In a cluster that began before protocol version 3, a new return with neither date nor position gets 503 while one of those blocks is offline. 7ebecb2 paid it.

**Cause.** Version 2 forgets the ID of such a return. Only those blocks tell a new return from a resend.

**Why the fix of W14 stays.** Without it a resend pays twice. A caller avoids this bug with a date or a position.

**Narrowed.** Each gateway read those blocks again at each start. It now saves the IDs in `data/gateway/version-2-returns`, signed by the current gateway key
(`TestReturnsOfVersion2AreReadFromHistoryOnlyOnce`).

**What remains.** The first such return needs the blocks, because nothing else holds those IDs. So does the first after a lost disk, or after a rotation while the gateway was stopped.

**Why no gateway can do without them.** Take two histories that differ in one ID: that of a return of version 2 which has left the window is R in the first, and another in the second.
The ledger, the outbox and the incoming index have dropped that return, and keep at most hashes of its block. A return R must be refused in the first history and paid in the second, so only that block can decide.
Reading the blocks at the upgrade would need them online just the same, and would burden every member that sends no such return.

**The step that avoids it.** Give every return a date or a position. A member that cannot must keep the blocks of versions 2 and 3 in one replica's archive.
Protocol version 5 cannot help, because its ledger starts from a state that has dropped those IDs.

**Narrowed again.** The setting `gateway.version_2_return_ids` takes the IDs from the operator, who has them in an export or in the member's own books. The gateway then reads no block, also after a lost disk
(`TestDeclaredReturnIDsReplaceTheHistoryOfVersion2`). Putting the signed file into the checkpoint was not built: it would help only a gateway that has already read the blocks, which the setting covers too.
The case without blocks and without a list stays, by the argument above.

**Test.** An expected failure in `TestResentReturnOfVersion2NeverPaysBackALaterPayment`.

**Independent check.** The change was only read, with no find.

## An independent review of the argument

It holds: only those blocks, or the operator's list, have the IDs. The effect is a 503, and no wrong payment.

A later check on four real replicas found that one replica's archive does not always suffice, in v0.5.0 too. The read starts at the last block of version 3, whose result chain f+1 replicas must hold. With that block at one replica, the 503 stayed, and with two the return settled.
