# Short timeouts against spurious view changes

## Problem

A silent leader cost 0.6 s, and ten mute ones 5.7 s.

## Choice

Halving the base timeout would shorten every deadline, also those that a backlog or a slow disk can miss. Two waits need
no write or commit, and so have little variance: for any message of the leader, and for its first proposal. They get 40%
of the timeout, only while batches wait, and not at saturation. The timeout is at least 12 round trips, so at 150 ms these
waits are 720 ms, which covers two TCP retransmissions.

## Measurements

At [five real sites](gray-failures.md#at-five-sites) and 40,000/s. Gaps are those of one busy client.

| Share of the timeout | Silent leader, s | Ten mute leaders, s | 150 ms round trips and 1% loss for 20 s |
|---|---|---|---|
| 40% | 0.33; 0.33; 0.34; 0.33 | 2.97; 3.00; 2.98 | No view change, p50 549 ms |
| 100% | Not run | 5.85 | No view change, p50 572 ms |
| 446c0b1 | 0.63; 0.64; 0.63 | 5.97; 5.95 | No view change, p50 504 ms |

A fourth run with mute leaders at 40% began in a liar's view, so it has no comparable gap. Without liars, no short wait replaced a leader that was
running; the spurious view changes came from the overdue deadline. With the loss, each build saved only 35,000 to 37,000/s, had a p99 of 7 s or more,
and left one generator unfinished; the cause was not measured. The 0.33 s are 0.2 s of waiting, the view change and one commit.
