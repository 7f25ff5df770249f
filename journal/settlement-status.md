# Whether payments settle

## Problem

The status called settlement halted unless the available voters, or the silent ones, were a quorum. But the two sets can form one
together, and a refused connection can come from a firewall. So a replica of 7 that had lost three links said "halted" and "cannot pay"
while its gateway paid through the others. The reverse was wrong too: the one replica that still heard everybody said "running".

From its own links, an idle replica cannot tell three dead peers from three cut links.

## Options

They were compared by argument.

| Option | Verdict |
|---|---|
| Only local evidence: commits, and peers that claim not to vote | Never wrong for lost links, but the usual halt, f+1 dead replicas, would be "unknown". It remains the answer without an embedded gateway |
| Order a probe request | Exact, but monitoring would add blocks, and would hide a rejoiner that is one sequence behind an idle cluster |
| A flag in the peer status | A new wire version, and it does not reach a replica whose peer links are all refused |
| **The gateway asks every voter over the client port** | Chosen. It is the path that payments take. An older replica refuses the query, which counts as no answer |

The gateway asks only its own replica until that has had no quorum twice in a row, so a healthy cluster and a quick restart open no
connections. A replica answers from local evidence alone. One claim of a quorum makes the result "unknown" and f+1 make it "running", so
Byzantine answers to this query can hide a halt but cannot report that payments settle.

## Counting the missing

A restarted replica does not vote until it reaches a quorum. With 20 of 31 running, none was available, and the status said that 21 were
missing. While fewer than a quorum are reachable, it now counts and names only the unreachable ones.

## The start and the end of a halt

A commit within the last window counted as proof that payments settle. For the first second of a halt, the page therefore said "Yes, through
other replicas" and sent the operator to their own network. Without a quorum of its own, a replica now counts only blocks beyond the position that it
saw two samples after the loss. The price is that a replica which is really cut off from some peers says "unknown" for half a second.

As a halt ends, a quorum is reachable before it has a leader, and its voters start voting one by one. The halt now lasts while the replica is blocked and
the gateway still finds one, and for two windows (`quorum_forming`) the page names no member. A voter that is paused, and not disconnected, is still
noticed only once its claim is a window old.
