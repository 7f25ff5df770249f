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
| Pools that close their oldest entry at once | Chosen. An ordinary caller is in a pool from its first large record to the check of its token. Displacing it takes 512 new connections for each GiB in that time |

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
