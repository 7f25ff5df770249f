# Dialing, epochs in the handshake, and thin links

All figures are from the 32-core virtual machine while other work held its load average at 30 to 270, so they are
noisy. "Released" is 446c0b1. Cluster runs had four replicas at 2,000 instructions/s, one of them behind a router
namespace.

## Timeouts were the fault

A dial timeout covered the name lookup, so a silent first name server, which Go waits 5 s for, outlasted it. Under a
full CPU, timeouts discarded handshakes that were half paid for. A longer timeout would make a heal wait for an attempt
whose packets were lost. No single value serves both.

Attempts now overlap in six slots, and slot i keeps its attempt while 2^(i+1) others start. Whatever needs time T
succeeds within 3T of becoming possible, up to 32 intervals.

For names, a cache alone does not help the first lookup, and a DNS library would bypass the hosts file and search list.
Three standard resolvers run at once instead, each with a `Dial` that admits one name server.

| First of two name servers silent | Released | Now |
|---|---|---|
| Cluster start | 5.2 s | 0.15 s |
| Instructions executed in the first 4 to 5 s of load | 30 | 8,260 |

## Thousands of handshakes

40 clients in one process opened 12,040 connections to 301 frontends, on two cores shared with busy loops.

| Variant | Busy loops | Connected | CPU per connection |
|---|---|---|---|
| Released | 0 / 2 / 3 | all in 13 / 19 / 30 s | 1.5 to 1.9 ms |
| Released | 4 | 5,538 to 6,733 after 41 s | 4.2 to 5.2 ms |
| Dials limited per replica; repeats skipped after a late timer tick | 0 / 2 | all in 10 / 22 s | 1.7 ms |
| The same | 3 / 4 | 9,574 / 8,522 after 41 s | 2.9 ms |
| **Dials limited; repeats spaced by the number of running handshakes** | 4 | all in 31 and 37 s | 1.6 and 1.9 ms |

**Wrong guess:** that a starved process sees its timers fire late. The repeats continued, and that variant was worse than
the released one with three busy loops. One limit for the whole process was not built: dead replicas would hold its slots.
The spacing by running handshakes has since given way to the kernel's evidence of loss: see `mass-rejoin.md`.

## Cuts

The rejoin after ten cuts of 0.25 to 7 s took at most 0.13 s before and 0.11 s now. By reading, one case remained: the control
connection recovers by itself while another waits in retransmission backoff for up to 2 s. A socket with two timeouts now races
a new TCP connection. The runs did not hit that case, so its gain is unmeasured.

## Thin links

A competing CUBIC flow filled a `tbf` queue for 20 s. At 10 Mbit/s with 50 ms or 3 s of queue, and 120 Mbit/s with 1 s, neither
build replaced a connection: a queue that grows gradually delays heartbeats without spacing them. **Wrong guess:** that deep queues
trip the liveness checks.

Then the link was held at 1 Mbit/s, below the live stream, for 20 s, and raised to 10 Mbit/s.

| Variant | Rejoin after the link widens | Connections replaced |
|---|---|---|
| Released | 9.5, 10.3 s | 7, 7 |
| Current state sync, stale frames kept | 0.7, 2.1 s | 3, 2 |
| **Also dropping frames after 1 to 2 s, with `TCP_NOTSENT_LOWAT` at 128 KiB** | 0.9, 0.5 s | 2, 6 |

Most of the gain is not from dropping frames. With three peers its own gain is within the noise; it stays because it bounds the
stale bytes per peer, which were 9 MiB plus the socket buffers. At 400,000 instructions/s, seven alternating runs had a
median latency of 15 to 37 ms with it and 16 to 30 ms without, which does not separate them.

## Unknown keys

| Option | Why not |
|---|---|
| Proofs inside the TLS certificate | The sender does not know the receiver's epoch yet, and the size is unbounded |
| A separate port | Another firewall rule for every firm |
| A refusal that carries the proofs | The dialer sends messages right after its hello, to save a round trip, so the streams would mix |

Chosen: TLS accepts any Ed25519 key, and a connection is for either messages or one frame of proofs. A refused dialer pays one
more handshake.
