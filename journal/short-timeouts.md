# Short timeouts against spurious view changes

## Problem

A silent leader cost 0.6 s, and ten mute ones 5.7 s.

## Choice

Halving the base timeout would shorten every deadline, also those that a backlog or a slow disk can miss. Two waits need
no write or commit, and so have little variance: for any message of the leader, and for its first proposal. They get 40%
of the timeout, only while batches wait, and not at saturation. The timeout is at least 12 round trips, so at 150 ms these
waits are 720 ms, which covers two TCP retransmissions.
