# Wake-ups and the fixed work of a replica

**Problem.** With 31 replicas at round trips of 20 ms, a replica takes almost a core at 40,000 payments a second, and hardly more at 68,000. The target is 0.45.
The question was how much of that lies in system calls, thread wake-ups and the scheduler. **Result:** about a quarter, and no way to remove much of it was worth its cost.

## Counts

31 machines of 4 cores with the standard load of single payments, at 53 blocks a second. The figures are those of the median replica with its gateway.

| Each second | Count | Share of the CPU time |
|---|---|---|
| Frames received: votes, batches, statuses, inventories | 3,300, 1,140, 295, 295 | |
| Reading and decrypting, for peers and clients | | 8 to 10%, of which system calls 3.5 to 5% |
| Encrypting and writing | 4,400 frames and 1,160 replies | 8%, of which system calls 6% |
| Context switches | 8,700 to 9,500 | The scheduler 7 to 10% |
| Of those, the runtime's monitor thread | 2,000 | 5%, which no Go profile shows |
| Events on the loop | | 12%, of which `advance` 4.7% and the tick 2.2% |
| Signature checks | | 19% |
| Allocation; growing the stacks of new goroutines | | 5%; 2% |
| `TCP_INFO` and the rest of the transport's tick; reading the clock on the loop | 1,200 calls | 0.4%; 0.8% |

The gateway takes about a fifth. The whole machine is busy for 2.1 cores, so the emulated network and the samplers cost as much as the replica.

**Wrong guesses.** There is no writer goroutine, no deadline for each frame and no loop thread to wake; [the transport](transport.md#cpu-per-message) and
[the loop](event-loop.md) had removed those. The read that ends in `EAGAIN` costs under 2%.

## Options

Commit 56c9093e moves each connection with a round trip of 10 ms or more to a private epoll set, and wakes all ready readers once a millisecond while packets are frequent. It also
needs no read that ends in `EAGAIN`. The next commit reverts it. Each cell lists single runs of 12 s, and semicolons separate two sets of machines.
The first run on each set is left out of the latencies, since it was slow with every build. The worst machine of a run had 13 to 47% steal time.

| Variant | Cores | Switches a second | p50, ms |
|---|---|---|---|
| The runtime's poller | 0.99, 1.05; 0.98, 0.97 | 9,400, 9,600; 8,900, 8,700 | 100, 115; 109 |
| Polling every 1 ms | 0.96, 1.00; 0.89, 0.97 | 8,000, 8,100; 7,900, 8,100 | 115, 114; 123, 125 |
| The same with a timer slack of 300 µs on all threads | 0.95 | 7,500 | 112 |
| The same with the monitor thread slowed, as below | 0.96 | 6,600 | 107 |
| A poller that sleeps in a system call, every 0.5 / 1 / 2 ms | 1.00 / 0.95 / 0.89 | 8,600 / 7,000 / 5,700 | 112 / 113 / 123 |
| `GOMAXPROCS=2`; the busiest firm's load did not finish | 0.96 | 7,700 | 99 |
| Only the monitor thread slowed | ; 0.93, 0.91 | ; 7,300, 7,100 | ; 101, 111 |

| Ten replicas down, and six busy loops on one needed voter | Cores | p50, ms |
|---|---|---|
| The runtime's poller | 0.83, 0.81 | 157, 145 |
| Polling every 1 ms | 0.85, 0.83 | 179, 120 |
| The monitor thread slowed | 0.78, 0.78 | 177, 127 |

A thousand switches cost about 0.03 cores. But only about 40% of them come from packets, and the runtime wakes two or three threads for each round of the poller.
So polling saves about 4%, nothing with ten replicas down, and delays every hop. Latency is the earlier target, so it was rejected.

**The monitor thread** sleeps for 20 µs fifty times after each system call that finds the process idle, for example throughout each sync. `GODEBUG=schedtrace=2000000000` keeps it from
ever treating the process as idle, which saves 5 to 6% and showed no cost in latency. It is not shipped: it relies on a side effect of a debugging option, which cannot be set from inside the process
and prints a line on a machine that has run for 25 days. A processor that is blocked in a sync would also be retaken later, which matters with one or two cores.
A timer slack of 1 ms on that thread alone removed 70% of its time on one machine, but setting it needs `CAP_SYS_NICE`.

## Not built

- **Statuses in the write of a vote.** A status costs a packet and usually an acknowledgment, together about 9% of the packets and an estimated 1.5% of the replica's time.
  Sending it early with a vote either lengthens the longest gap between two statuses by a tick, which enters the documented bounds, or adds a quarter more statuses.
- **Handling frames on the poller's thread,** through coroutines. Signature checks and replies would still be handed off, so the estimate showed no fewer switches.

What remains grows with blocks times peers, in many parts of 1 to 5% each. Halving it takes fewer blocks or fewer votes.
