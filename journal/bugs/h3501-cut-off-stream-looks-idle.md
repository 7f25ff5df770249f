# H3501: a gateway without replicas reported an idle stream without end

An independent test of the clients found it. A payee's gateway lost its links to the replicas, and kept sending `progress`. `FollowReserved` never moved to the other gateway, so every instant payment to the member expired.
A gateway with a retired key did the same.

**Cause.** A timeout at the head counted as "no new block", whether the replicas had said so or had said nothing.

**Fix.** After each idle interval of 4 s, the stream requires an answer from f+1 replicas that have caught up. Otherwise it ends with `error`.
Ending it when no read can be ordered was rejected: during a halt no payment is missed, and no other gateway knows more.

**Test.** `TestFollowedStreamEndsOnlyWithoutAWeakQuorum`.

**Cost.** An idle stream makes f+1 small queries every 4 s, and a payment that arrives during them waits for their round trip. A cut of over 4 s can end a stream, and one of 8 s does.
