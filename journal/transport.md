# Peer transport

All figures are from the 32-core virtual machine, with other work running on it.

## CPU per message

**Problem.** 31 processes share 32 cores, and a small TLS message in a mesh was known to cost 75–100 µs
at 6,000 messages a second per process. Encryption is under 1 µs of that.

**Method.** 31 processes with only the transport, each broadcasting 120 bytes 200 times a second. The
figure is process CPU time over messages received, so it includes both ends. Three alternating runs of 2 s.

| Sender | System calls | GOMAXPROCS | µs per message |
|---|---|---|---|
| A goroutine per flush and connection | ordinary | 32 | 98, 112, 100 |
| The caller writes | ordinary | 32 | 107, 106, 104 |
| A goroutine per flush and connection | raw | 32 | 80, 85, 88 |
| **The caller writes** | **raw** | 32 | 82, 84, 80 |
| The caller writes | raw | 4 | 79, 77, 72 |
| The caller writes | raw | 1 | 53, 50, 51 |

- Raw system calls gain 20% by themselves. The explanation, from the runtime's source, is that the
  ordinary path wakes the monitor thread whenever the process was idle. The descriptors are
  non-blocking, so the scheduler need not know about the call.
- **Wrong guess:** that writing on the caller's goroutine would be the large gain. For a broadcast it gains
  nothing measurable, since 30 goroutines share a few thread wake-ups. It stays because an idle connection
  then needs no goroutine and no buffer, which matters with 900 peer or 10,000 client connections.
- A profile of the chosen variant puts 41% of the samples in waking threads and switching to them, and 43%
  under `findRunnable`. Each message wakes the polling thread, which wakes another to look for work.
  GOMAXPROCS=1 removes the second wake-up, but a replica cannot then verify and vote at once.
- Not built: polling the batch connections once a millisecond from a private epoll set. It would turn
  about 8 wake-ups into one at the highest batch rate, for 0.5 ms of latency and a second descriptor
  lifecycle. In the running cluster at standard load, socket reads and writes were 16% of the replicas'
  CPU time, the Go scheduler 11% and signature checks 31%, so it was not the next thing to do.

Frames of 64 KiB cost 358 µs each, or 180 MB/s per core with the wake-ups and the garbage collection of an
untuned process. An idle mesh of 31 uses 0.8 cores in heartbeats; in a replica the status messages replace
the control heartbeats, which are most of them.

## Reconnecting

**Problem.** After a cut, TCP waits for its backed-off retransmission timer, and a lost SYN is resent
after 1 s. Either would use the whole rejoin target.

| Option | Why not |
|---|---|
| `TCP_USER_TIMEOUT` and keepalives | A paused process, or a proxy, keeps acknowledging |
| Close after a short silence | A slow peer or a lossy link loses frames for no reason |
| Close after a long silence only | A cut of 1.5 s ends at the retransmission at 3 s |
| Both ends dial | Needs a rule for duplicate connections, and gains at most one tick |

Chosen: after a short silence dial a replacement and keep the old connection until the new one is ready;
close after a long one; overlap the dials. Time from the heal until all six streams of a pair deliver
frames that are less than 200 ms old, over cuts of 0.3 to 7 s:

| Fault | Worst |
|---|---|
| Both directions, loopback | 89 ms |
| Either single direction | 69 and 85 ms |
| SIGSTOP of either end | 14 ms |
| Both directions, 20 ms round trips | 189 ms |

With 150 ms round trips and 1% loss (a TUN device that delays and drops), 7 processes exchanged 73,000
frames in 35 s and replaced no connection. With 10 of 31 processes paused for 8 s under broadcasts of
1.3 MB/s per process, a sender's resident memory stayed at 19–20 MB.

A paused process's kernel keeps accepting dials. They end with a reset, and the acceptor skips reset
sockets before it does any cryptography, because a full backlog would otherwise cost 4,096 handshakes at the
moment of rejoining.

## 301 replicas

301 processes on the one machine need 135,450 handshakes. They saturated it for about 25 s and were not
all connected after 20 s; 9% of the connections were made twice. Once connected they used 7.9 cores in all,
2.6% of a core and 50 MB each. The idle cost per process equals that at 31, because the tick grows with
the cluster.

## The cost of BBR for votes

BBR paces every socket, so it was suspected of costing CPU time and of delaying votes. Two builds that differ only in the
name that `selectBBR` passes to the kernel ran alternately: 7 replicas and the generator on 4 cores of a shared machine,
over loopback and on tmpfs, with 10,000 accounts and `viewsync bench --rate 10000 --duration 4s`. Every answer was correct.

| Congestion control | CPU time of all replicas, s | p50, ms | p99, ms |
|---|---|---|---|
| BBR | 5.81, 5.20, 5.76 | 4.9, 4.2, 4.6 | 10.4, 8.7, 8.9 |
| CUBIC | 6.30, 6.15, 6.05 | 5.4, 5.1, 4.8 | 14.4, 12.6, 7.8 |

These runs show no cost, so BBR stays. They do not settle the question. The host's default was BBR, so the CUBIC sockets
began with it and may have kept their pacing. Pacing also matters most on a long round trip, which was not measured.
The latencies are those of requests, not of single votes.

**At round trips of 20 ms,** BBR was suspected of stalling single connections. Five of seven replicas ran behind a router that delays packets, with 3,800 to 5,400 single payments a second, with packets of 1,500 and 60,000 bytes, and with and without
earlier stalls of that router. In five pairs of runs, the busiest firm's p99 was 115, 243, 101, 107 and 103 ms with BBR, and 129, 113, 116, 103 and 96 ms with CUBIC. A connection that is limited by its sender never leaves BBR's
startup phase, so its pacing rate stayed at least six times its traffic. BBR stays.
