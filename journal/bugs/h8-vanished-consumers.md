# H8: vanished consumers held all stream slots

**Found by** an independent test of the gateway.

**How it showed.** After a host with 16 streams lost power, new streams got 429 for 939 s.

**Cause.** Small writes fit the socket buffer, so their deadline never passed.

**Fix.** Streams and statements set `TCP_USER_TIMEOUT` to 60 s.

**Cost.** A consumer whose receive window stays closed for 60 s is disconnected too, and resumes by its cursor.

**Tests.** `TestDownloadBoundsTheWaitForAnAcknowledgement` checks the socket, since dropping packets needs root.

**Independent check.** The change was read and the original case passes. No further trigger was run.
