# A payment settled after its lookup had answered 404

[Ordered records](../refusal-records.md) have since replaced the mechanism and the tests that this note describes.

Found by independent tests of the gateway, the clients, clearing and a recorded history. A caller who trusted the 404 and paid under a new ID paid twice.

| Trigger | Cause |
|---|---|
| TCP retransmits an attempt of `paymentclient` from its closed socket | Nothing in a call said how old it was |
| TCP retransmits what a stopped standby had forwarded | The only guard was the call's deadline, and a standby that stops answers before it |
| A caller closes its connection directly after uploading a batch | The lookup overtook the decoding of the batch |
| A lookup meets a return whose original is being resolved | The ID was reserved only afterwards |

## Fix

A lookup that finds nothing first records a fence: the identifier, and the age of the paying term. Every submission has a fencing token, which is an
instant of one term that is not after the start of the call. The queue accepts a call only if its token is of this term and later than the fences on
its identifiers. The check and the reservation are under one lock. Fences need no storage, since a new term refuses every older token. A term keeps up
to 262,144 fences, and refuses any token from before the last one that it dropped.

| Sender | Its token |
|---|---|
| The API client, and so `paymentclient`, `submit` and `bench`; the Node.js example | One that the payer issued earlier, in `Viewsync-Fence`. A refusal holds a new one, and a live caller resends. Nobody resends a late copy |
| A caller without the header | The [previous answer on its connection](#a-late-copy-on-an-open-connection), or the accept. The gateway then asks the kernel whether the caller has closed the connection, so a lookup after a close cannot overtake a request that was still unread |
| A standby, for such a caller | That instant in the payer's clock, but never more than an age that the payer has reported. So a late forwarded copy is refused whatever the clocks do |

An accepted status change fences its account in the same way. A lookup at the gateway that is resolving a return answers 202; at another, it fences the return.
A caller that polls an ID could fence every attempt to pay it, so after a fence has refused a call, lookups of that ID wait up to 1.5 s for the resend.

## What no gateway can decide

A caller without the header sends P, gives up, gets 404, and then either does nothing or sends P again. In the first history the network delays the first
copy, with its connection set-up, until after the 404. In the second it loses that copy. The gateways receive the same bytes at the same times in both, and the API promises that the second
pays. Only the caller can make them differ, which is what the header is for. Refusing the ID for good would need no header, but would break every
program that looks an ID up before it pays.

A call whose caller is still waiting counts as a submission. If the paying gateway changes meanwhile, the call continues at the next one, which does not
know the old fences. Failing such calls would end every call at every takeover. Without the header, a gateway takes a caller for waiting until its close arrives or `timeout_ms` ends.

A standby of 7ebecb2 or earlier [drops the header](w420-late-copy-at-an-earlier-standby.md), and a gateway of those releases has no fences. The guarantee begins once all of a member's gateways are upgraded.

## Options that were rejected

| Option | Why |
|---|---|
| `SO_LINGER` 0 on abandoned connections, or shorter deadlines | They narrow the window. A copy in a router or a proxy still arrives |
| The caller's time of day in a header | Safety would depend on two clocks |
| Fences in the ledger | Replicated state for each 404, and the caller would still need a token |

[Refusals](w27-late-copy-after-refusal.md) had the same fault. Opening an account is idempotent, and reads have no effect.

## Cost

A client sends a call twice if it is its first, its first after a takeover, or follows a 404 of its ID or a status change of its account. A call without the header
gets 503 if a lookup of its ID overtakes it, and costs one `getsockopt`. A 404 reads the outbox twice. Between two gateways that cannot reach each other and both have calls,
a client's call needs a term that lasts for its resend.

## Tests

`late_copy_test.go` and `TestGatewaysFenceLateCopiesAndKeepBatchOrder` in the gateway fail without the fix. `submitter/fence_test.go` covers dropped fences and polling.
`TestLateCopyWithoutAFencingTokenDoesNotExecuteAfterNotFound` shows the case that no gateway can decide, and is expected to fail.

Three runs under random faults broke no checked promise: 82,000 payments through three gateways, 100,000 in a rolling upgrade from 7ebecb2, and a recorded history of 13,000 calls.
The checker of that history was adapted to leave out the refused fundings that protocol version 4 no longer records.

**Independent check.** Gateways of a4ee3aa, 7ebecb2 and this build ran behind nginx under kills, pauses and partitions: each of 78,200 payments executed once and in order.
The fences had caused [a livelock behind a load balancer](h60-fencing-tokens-behind-a-load-balancer.md) and [starvation by lookups](h61-lookups-starve-a-batch.md), both fixed.
The changed tests differ only in signatures and helpers, and are as strict.

## A late copy on an open connection

A caller without the header wrote a payment to a pooled connection during a partition, closed it, and got 404 on another. TCP then retransmitted the request before the close,
which follows a round trip later. On real processes with the replies blocked, the payment settled in 5 of 5 runs.

Such a call now counts from the start of the previous answer on its connection, or from the accept. All 5 got 503.

A live caller that writes after the 404 looks the same, so that is the cost: a call gets 503 if its connection has been idle since a fence on its ID or account, or since the last fence that was dropped.
Its retry passes on the same connection, on a new one, and on any that has been answered since. A second refusal closes a connection, so retries that rotate through idle ones end beside a polling lookup.

| Option | Why not |
|---|---|
| Wait a round trip for the close | The close can be lost too |
| Send `100 Continue`, to which a closed socket answers with a reset | HTTP/1.0 has no interim answers, and a proxy would acknowledge it for a caller that has gone |

What remains is the case that no gateway can decide: a connection that is accepted or answered after the 404, as from a proxy that held the call, and a copy that first reaches a new paying term.
`TestCallOnAConnectionThatWasIdleDuringNotFoundIsRefusedOnce` and `TestStatusChangeOnAConnectionThatWasIdleDuringALaterOneIsRefused` fail without the fix.

**Independent check.** Three copies that TCP retransmitted to the payer or to a standby, with the replies dropped, settled before this change and not after it. Clients on one connection got no refusal in 300 rounds,
but pools get [a series of them](l531-refusals-on-pooled-connections.md).
