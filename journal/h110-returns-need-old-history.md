# H110: some returns need the history of versions 2 and 3 (open)

**Found by** an independent test of the fix of W14, which causes it.

**How it shows.** In a cluster that began before protocol version 3, a new return with neither date nor position gets 503 while one of those blocks is offline. 7ebecb2 paid it.

**Cause.** Version 2 forgets the ID of such a return. Only those blocks tell a new return from a resend, and each gateway reads them again at each start.

**Why the fix of W14 stays.** Without it a resend pays twice. A caller avoids this bug with a date or a position.

**Not tried.** Storing the IDs that were read, with a proof, so that the blocks are needed only once.

**Test.** An expected failure in `TestResentReturnOfVersion2NeverPaysBackALaterPayment`.
