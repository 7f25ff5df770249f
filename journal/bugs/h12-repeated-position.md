# One Byzantine replica kept a gateway from rebuilding its outbox

Found by an independent test of queries. A replica answered with entries that shared one position, and the member could not pay although correct replicas held its history.

The download's files are named after positions, so they overwrote each other. That looked like a local error, not like a failed proof, and every retry asked the same replica.

The spool now refuses an entry that does not precede the previous one, whatever page or key it comes from. That counts as a failed proof, after which the next replica goes first.
Other false content already failed at the digests, and a false link to the next page in the reader. The fix costs one comparison an entry.

Test: `TestReplicaThatRepeatsAPositionIsNotAskedAgain`.

## Independent check

The first case passes. A review found no way in which pages of correct replicas, prefetched or resumed, fail the new check. No existing test had changed.
