# A gateway with a rotated key and an empty disk exited while no replica answered

Found by an independent check of clients' records. The gateway exited with "mismatched cluster file", although the file was correct.

It needs the epoch that lists its key, and asked for it once. It now uses the wait of a joining replica, which logs the cause and reports it at `--admin-address`.
Retrying only while no replica answers was rejected: the first to return may lack the epoch.

A gateway with a key that no epoch lists now waits, as a replica does, where it exited before. A retired key still ends the start.
The commands and `client.Open` still ask once, since their caller gets the error. `TestSeparateGatewayWithARotatedKeyWaitsForTheReplicas` fails without the fix.

**Independent check.** Its script passes on real processes, and a reading of the change found no fault.
