# What a successor knows of its predecessor's payments

**Problem.** Payment IDs, outboxes and streams belong to a member number, and `reassign-accounts` moves only accounts ([W3003](bugs/w3003-successor-pays-again.md)).
The successor may be the same firm, whose programs resend, or another firm, whose IDs may collide with the predecessor's.

## Where the IDs come from

| Option | Why not, or why |
|---|---|
| The ledger moves the predecessor's partitions to the successor | A partition is one running hash, so two cannot be merged, and colliding IDs would have two holders in one outbox |
| A second outbox, rebuilt for the predecessor's keys | The ledger tells a member only its own digests. Undated payments need every old block, so one offline block would stop the successor for good |
| **The index of the predecessor's incoming payments also holds what it sent** | It already reads those blocks, expires with the window, and has each reservation's decision |

That index forgets after the window, so [undated payments](#undated-payments) have a second one.

A predecessor's payments never change, so a request searches them before it enters the queue. The dispatcher's ordering argument is untouched, and a slow index ends no term.
A member without predecessors pays one atomic load for each request, and one more read in each claim and each start of a stream.

## Undated payments

The first design forgot them with the window, and the README's first example is undated, so the plainest resend paid twice.

| Option | Why not, or why |
|---|---|
| Keep the undated records of the window's index | It lacks those that were older at the motion, and two gateways that were built on different days would answer differently |
| Scan all history up to the removal | A predecessor with only dated payments would cost as much as any other, and need every offline block |
| **Follow the links between the blocks with undated records, as an outbox does** | It reads only those blocks. A new query names the last one, and needs no protocol version |

The objection to a second outbox was that one offline block stops the successor for good. It still stops payments and fenced lookups of unknown IDs, until f+1 replicas have the file back,
and the error names the block. Going ahead without it was rejected, because that is the double payment. A dated payment first waited for at most 10 s, so a resend that had gained a date paid twice. That exemption remains only for a removal from before both version 6 and the window ([H3822](bugs/h3822-upgrade-stops-an-earlier-successor.md)).

No link leads to a payment of protocol version 1, so the query also names the member's last block of that version, and the index reads every block up to it ([W3744](bugs/w3744-successor-and-version-1.md)).
The range doubles up to 128 blocks while each link points just below it, and is one block otherwise. The outcome of a reservation comes from the predecessor's own outcome record, which is in the same chain.
Beside replicas of v0.5.0, which lack the query, payments go ahead as before until version 6 is active, and the gateway asks again each second ([W3741](bugs/w3741-successor-after-the-upgrade.md)).

Both indexes have **a checkpoint of their own**, under another prefix of the store, so no gateway of v0.5.0 sees or deletes it. A predecessor's blocks never change, so an old manifest is only incomplete, never wrong.
The ledger therefore need not name the latest one, and an object does. The signature of the current gateway key is still required, so a gateway that was stopped during a rotation cannot trust its index.
That index therefore keeps every undated record, the query also returns the ledger's digest of them, and the gateway sorts, proves and stores them again. These other ways were examined on paper.

| Option | Why not |
|---|---|
| A further part of the checkpoint | Its manifest has exactly two parts, and the ledger holds one hash for each member. A standby of v0.5.0 would take a longer manifest for damage, could not restore its outbox, and would publish over it |
| Trust an index that the previous key has signed | A leak may be the reason for the rotation, and an index that omits a payment pays it twice |

## Which payments are the same

An ID alone refuses another firm's ordinary payments, and equal content alone pays a resend whose date or reference has changed. The rule in between refuses the same UETR, or
the same ID and debtor with the same creditor or amount. A lookup has only the ID. It orders its record first, so it still fences the successor's own payment, and then gets 503 with the
position of the predecessor's payment: 200 would be wrong for another firm, and 404 for the same one. A UETR is unique across firms, so its lookup gets the payment, as does that of an ID which no new payment may have.

## Learning of the motion

A read in every request would cost every member, and would report the motion only after the payment beside it had executed. From protocol version 6 the motion ends the successor's
paying session, and each claim reads the predecessors. Under version 5, whose rules are fixed, gateways poll each second, and the manual has the operator restart them.

## While the index is built

Every payment waits for the index of the window. Its build takes hours in a busy cluster, and cannot end while one of those blocks is offline, but it is not needed once the day of the removal has left the window.
Nothing tells a gateway which of its accounts are inherited, and a bank code can be mapped to another account, so the debtor cannot exempt a payment.

The first design let a payment go ahead after 10 s if it was dated after the predecessor's last day, since it is then no exact copy. A program that dates each attempt anew paid twice that way, where
its own outbox would have answered `duplicate_id`. The exemption is deleted. It had never applied on the day of the removal itself.

## Cursors

A cursor had no member, and gateways of v0.5.0 must go on accepting those of upgraded ones. So only a successor states a member, in the bytes of the cluster's prefix, and only up to
its predecessors' last block. A cursor without one is the predecessor's if it is older than the successor's admission. Otherwise either guess is wrong for somebody: one skips
payments, and the other delivers payments that another firm has already credited. The gateway refuses it, and names both replacements.

## Earlier settlement agents

The ledger holds hashes of their IDs, but its read needs the whole transfer. Reading all 16,384 positions from history would fail every lookup of the agent once one block is offline.
A new query finds the position by ID or UETR, so only a hit reads a block. A query is no execution rule, so it works under version 5 on upgraded replicas. It adds one query of f+1 replicas
to each fenced 404 of a member with a replica.

## What remains

- Under protocol version 5, a resend in the second between the motion and the gateway's poll. Only an ordered read before each payment could close that, and version 6 does.
- An undated payment of a member that left before both version 6 and the window, if it is resent with a date before the index of undated payments has read its block. [No rule](bugs/h3822-upgrade-stops-an-earlier-successor.md#a-rule-that-neither-pays-twice-nor-blocks) tells it from an ordinary payment.
- A resend that reaches the new gateway before the removal, and a cursor before the motion. No fix exists: the gateway's inputs equal those of a run in which the member never leaves, and there the account is another member's and the cursor its own. The resend is rejected and pays nothing.
- A payment that was reserved when both its payer and its payee had left gets `duplicate_id`, and its lookup 503, because it has no decision ([M3765](bugs/m3765-reserved-when-the-payer-left.md)).
- A cursor that is unread across two reassignments gets the payments of its own member and of the last owner, and not those of the owner in between. The ledger stores only the last owner.
