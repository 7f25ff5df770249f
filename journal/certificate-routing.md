# How certificates reach replicas

With broadcast votes, every replica forms each certificate one hop before the leader's copy arrives. Those copies were
2.5 of the leader's 4.3 payment streams; [dissemination.md](dissemination.md) has the table.

The receiver decides: it says in its status that it forms certificates, unless one from a peer has beaten its own tally in
the last second. Omitting them always made a lone block wait for the status exchange when a vote was lost, over 200 ms at
40 ms round trips. So the leader omits them only while later blocks are in flight.

On a fast network votes go to the leader alone, and it sends every certificate, as [vote-routing.md](vote-routing.md) found best.
