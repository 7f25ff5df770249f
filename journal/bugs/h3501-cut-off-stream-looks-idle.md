# H3501: a gateway without replicas reported an idle stream without end

An independent test of the clients found it. A payee's gateway lost its links to the replicas, and kept sending `progress`. `FollowReserved` never moved to the other gateway, so every instant payment to the member expired.
A gateway with a retired key did the same.

**Cause.** A timeout at the head counted as "no new block", whether the replicas had said so or had said nothing.

**Fix.** After each idle interval of 4 s, the stream requires an answer from f+1 replicas that have caught up. Otherwise it ends with `error`.
Ending it when no read can be ordered was rejected: during a halt no payment is missed, and no other gateway knows more.

**Test.** `TestFollowedStreamEndsOnlyWithoutAWeakQuorum`.

**Cost.** An idle stream makes f+1 small queries every 4 s, and a payment that arrives during them waits for their round trip. A cut of over 4 s can end a stream, and one of 8 s does.

## Stale replicas counted as proof

An independent check found the fix incomplete. A replica that is cut off still answers, so streams looked idle on the small side of a 2-4 partition of six replicas, and at a gateway that reached one current and one stale replica of four.
The check had counted answers, and ignored their heights.

It now passes once f+1 voters have the stream's next block, which can then be read, or once so many lack it that the others are no quorum. That takes two of four voters, and three of six.
Requiring a quorum was rejected, because it ends streams during a halt. Ending the stream at any higher answer was rejected, because one faulty replica could then end every idle stream.
`TestFollowedStreamEndsIfOnlyAStaleReplicaConfirmsThatItIsIdle` and `TestBlockVisibilityNeedsItsHoldersOrAMemberOfEveryQuorum` show the fix.

The cost is one more query in each check if the voter count is 3f+3, and an idle stream then also ends if its gateway reaches only f+1 current replicas.

## A Byzantine replica counted too

One that denied the block could, with stale ones, keep a partitioned gateway's stream idle for ever. No check can tell that from a halt in which the same replicas are the only ones left, so one of the two must end the stream.
From the second idle interval on, the check needs f more denials, which is a quorum of 3f+1 voters. The stream thus ends after 12 s. `TestFollowedStreamStaysIdleOnlyBesideAQuorum` shows it.

The cost is that a halt with more than f unreachable voters now ends followed streams after 12 s, and their callers reconnect once the cluster orders again. A long idle stream makes 2f+1 queries every 4 s.
