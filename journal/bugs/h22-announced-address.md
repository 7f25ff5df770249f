# Running clients never dialed an announced address

Found by an independent test of the operator's tools. After three members had announced new addresses and restarted, the fourth firm's gateway still dialed the old ports and could not pay.

An announcement leaves an open connection in place, since the replica moves later. The loop that redials had read the address once, before that connection. It now reads it for each dial,
as the peer transport does. There is no cost.

Test: `TestConnectedClientDialsAnAnnouncedAddress`.

**Independent check.** The change was read, and the reproduction passes again.
