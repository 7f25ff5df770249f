# A settled return that a gateway of a4ee3aa reported rejected

A check of recorded calls during an upgrade found it. A return settled through a newer gateway under version 3. Its resend through a gateway of a4ee3aa got
`rejected` and `duplicate_id`, which invites a second partial return under a new ID.

The builds encode one request differently: from version 3 a return has a digest, the original's `end_to_end_id` and its own date.

The paying gateway now takes the old encoding of a recorded return for a repeat, which fixes an old standby. A paying gateway of a4ee3aa compares by itself.
Only keeping the old encoding would satisfy it, and under version 3 that lets IDs expire ([returns of version 2](w14-version-2-returns.md)). So the upgrade step stays:
replace all of a member's gateways of a4ee3aa before it sends returns.

Version 4 changes the encoding of no transfer, and adds no tag or reason to results, so gateways of 7ebecb2 have no such fault.

`TestReleasedReturnsRepeatAndCountThroughAnUpgrade` resends through each released gateway as the standby and as the payer; the payer of a4ee3aa is an expected failure.
`TestReleasedGatewayReadsTheResultsOfTheHighestVersion` covers fundings and status changes.

**Independent check.** The change was read, with no find. The changed release tests keep every assertion.

## Further options

These come from reading both builds. The wrong answer needs no new program: a gateway of 7ebecb2 can sign the return, and one of a4ee3aa answers from its own outbox.

| Option | Why not |
|---|---|
| The ledger refuses claims of a4ee3aa | They have the form of those of 7ebecb2, which must keep working |
| A new gateway takes the session from any older payer | The older one claims again whenever the new one is down, which is the trigger |
| Sign the old encoding under version 4, where its ID no longer expires | Returns would lose their date and `end_to_end_id` |

**Closed** by [refusing the older programs](../older-programs.md).
