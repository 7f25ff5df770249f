# H3202: callers exhausted a voting replica's memory

An independent test of the gateway's input limits took a replica with 1 GiB past its limit in three ways, two of them without any credential.
The connection limit assumed 64 KiB for each connection, and nothing enforced that.

| Input | Held for each connection | Fix |
|---|---|---|
| One HTTP/2 frame of 1 MiB | 1.07 MiB | Frames have at most 16 KiB |
| An incomplete Certificate message | 0.58 MiB | The pools below |
| An unread response to decisions | 2 MiB | `loggedWriter` charges every response of over 16 KiB to one budget, and `TCP_NOTSENT_LOWAT` keeps its rest out of the kernel |

Reading the libraries showed more instances, whose sizes are estimates:

| Input | Held | Fix |
|---|---|---|
| A ClientHello with thousands of protocol names, or a header with thousands of empty fields | 8 to 20 times the input | The pools; 100 fields for a request; 256 client handshakes for each GiB |
| A certificate with thousands of names, before the proof of its key | 50 times the input | 2 KiB on the peer and client ports. At a gateway, 32 KiB in all and 8 KiB outside the verified chain |
| An incomplete handshake message after the handshake, or HTTP/2 pings whose responses are not read, with a token | 0.5 to 1 MiB | A pool for admitted connections. The poller closes a connection after 24 KiB without plaintext |
| `{"decisions":[{},{},...` and the same for accounts | 14 to 21 MiB for a request | Decoding stops one element beyond the limit |
| Concurrent lists of the members and day reports | Megabytes with thousands of participants | 32 at once, until the response is encoded |
| Thousands of stacks raised the collector's headroom to 100% | Twice the live heap | The headroom shrinks to 25% as the heap nears half of the memory limit |

## The pools

The libraries offer no limit on most of these buffers, but each grows with the bytes that were read. So the listener counts the bytes of a connection that no request has
consumed, and a read beyond 4 or 24 KiB first needs an entry in a pool.

| Option | Result |
|---|---|
| A fixed cap on the bytes before the token | Rejected. An ordinary caller sends a TLS record of 16 KiB, which admits 300 KiB of parsed header, so the connection limit would fall to a fifth |
| A bounded number of handshakes, with a queue | Rejected. Callers without a credential fill the queue, and behind a proxy they have the address of the others |
| Pools that close their oldest entry at once | Chosen at first, and revised below. An ordinary caller is in a pool from its first large record to the check of its token. Displacing it takes 512 new connections for each GiB in that time |

Verified certificates are deducted, because a connection pool that dials ahead with a long chain would otherwise fill the pool.

## Panics

net/http recovers only the goroutine of a handler. Package `recovery` now wraps the poller's parser, groups, the lookups of a pacs.028, reads of history and of the indexes, and the stages
of statements. A polled request whose group has panicked loses its connection, as under net/http. Code that replicas share recovers only inside a gateway.

## Check

A needed voter ran with `GOMEMLIMIT=1GiB` and a hard data limit of 1 GiB. Fourteen kinds of connection were held in turn, up to 3,900 at once, beside 1,100 incomplete handshakes on the
client port and 256 incomplete headers on the admin port. Before the fix it died at the third kind. After it, the peak was 600 MiB, and a batch on a new connection from the same address settled each time,
within 3.2 s while 3,900 handshakes were computed and otherwise within 1.3 s. The kernel's socket buffers were not part of that limit.

Cost: three uncontended locks for each read of a connection that is not polled, and two system calls for each large response.

Tests: `internal/network/listener/input_test.go`, `internal/gateway/input_budget_test.go`, `TestEveryLargeResponseIsCharged`, `TestLargeCertificatesAreRefused`, `TestLongListIsDecodedOnlyOneElementBeyondItsLimit`,
`TestHeadroomShrinksNearTheMemoryLimit`, `TestPanicOfAGroupClosesOnlyItsConnections` and `TestPanicOfAnyStageIsAnErrorInAGateway`.

## Callers without a credential displaced one with a token

An independent check of the fix found this regression. With 512 addresses that each held 5 KB of a TLS record, 152 of 160 batches on new connections were closed. A pool evicted from the address
with the most entries, and that was the honest one as soon as it had two. Eviction by age alone would still depend on how fast the others reconnect.

The input pools now evict by age, unless one address has over half of the entries. An entry of a connection without a token lasts at least 1 s, and further connections wait in order.
Unlike the rejected queue, this one moves: it is at most eight times as long as the pool, which turns over each second. A connection is exempt from the timeouts of a full listener while it waits and for 1 s afterwards.
Without that second, 4,500 addresses, which exceed the connection limit, still closed 1 of 160 batches.
A further check showed that the exemption let one address keep the listener full, which delayed every new connection by 7 s. An address without a credential now gets it for only one connection
(`TestWaitExemptsNoAddressWithSeveralConnectionsAndNoCredential`), and the delay is 0.01 s with one address and 0.45 s with 512. The price is that 4,500 addresses close 150 of the 160 batches again, whose address has no authenticated connection.
All 160 are answered with 512 addresses. Simultaneous connections of one honest caller wait for each other in the same way.

Cost: a flood delays a new connection with over 4 KiB before its token by up to about 8 s. One that needs over 1 s for that input, or sends over 24 KiB before its token, can still be closed during a flood.
`TestFloodFromManyAddressesDoesNotDisplaceASlowCaller` is expected to fail: before its token, nothing tells such a caller from the flood.

Tests: `TestAddressesWithOneEntryEachDoNotDisplaceACallerWithSeveral`, `TestAddressWithMostOfAnInputPoolDisplacesOnlyItself` and `TestFullListenerDoesNotEvictAConnectionRightAfterItsWait`.

## Incomplete headers on admitted connections

The same check took a replica with 1 GiB to 1,540 MiB with any token: 3,000 admitted connections each sent 16 KB of a header with 3,800 empty fields and no end. v0.5.0 has that too.
An admitted connection needed no pool below 24 KiB, and the limit of 100 fields applies to a complete header.

A lower threshold would put every batch into a pool. It would also miss a header that shares a TLS record with the previous request, or that the poller has read. So the listener follows the state of the
connection instead, and a read in the middle of a header needs an entry in a pool of its own, whatever the size. A header in one record needs none. net/http has no hook for the start of a header,
but it sets the deadline of `ReadHeaderTimeout` there, and the tests fail if that changes.

The peak is now 470 to 840 MiB, depending on how the headers arrive.

Cost: about five more uncontended locks for each request that is not polled.

Tests: `TestIncompleteHeadersOfAdmittedConnectionsAreBounded` and `TestConnectionsWithATokenAndAnIncompleteHeaderAreBounded`.
