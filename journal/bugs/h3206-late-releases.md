# H3206 and H2039: expired reservations stayed locked

Independent tests of instant payments and of the limits found H3206. H2039 was known from the design.

| Trigger | Cause | Fix |
|---|---|---|
| Without its own replica, a gateway released 1,250 reservations up to 35 s late | It read one block at a time | It reads pages, through the cache of [H3203](h3203-late-decisions.md) |
| A gateway that could not pay released nothing while one outcome was unrecorded | The wait for a paying session used up the context of the whole sweep | Recording and the two kinds of release are separate tasks |
| A reservation whose block was offline kept all later ones from being released | The search for transfers stopped at the oldest | After 5 s, the sweep releases what it has found, and continues with the newer half of the rest |
| That reservation also broke the payee's reserved stream | The stream began at the oldest reservation | It begins at the oldest that is not overdue by block time |
| One faulty replica hid an abandoned reservation (H2039) | The sweep believed one replica's counts and lists | See below |

**Lists.** The counts are the highest of f+1 answers. A list is taken from f+1 replicas if they agree, and otherwise holds what f+1 of 2f+1 name. A union was rejected, because invented positions
would make the gateway read arbitrary history. Agreement on the whole answer was rejected, because its cursor changes with every new reservation. The stream skips only what f+1 replicas call overdue, and only as far as each of f+1 allows.
The collector's poll every 5 ms still asks one replica. It is a hint, which the sweep replaces within about a second.

**Offline blocks.** A release repeats the transfer, and the ledger holds only its hash. From protocol version 6, the ledger itself refunds a dated payment that is still reserved when its day leaves the duplicate window.
An undated one stayed reserved until the archive file was back, or the payer sent it again. While the search of history fails, the payer's gateway now scans the undated records of its outbox, which are in order of position,
and pauses nine times as long between scans. A key for each position was rejected, since it would add an index entry to every instant payment and change the index's format.
`TestPayerReleasesAnUndatedReservationWhoseBlockIsOffline` shows it, and the reproduction passes on real processes without its dates.

**Open.** No release is possible while neither a replica nor a running gateway's outbox has the transfer, as for a payer that is down or has left. With over 2,048 such reservations for one payee, its stream fails too.
A refund by the ledger would leave the payment pending in its payer's outbox for ever. `TestUndatedReservationWhoseBlockIsOfflineIsReleased` runs only the payee's gateway, and is still expected to fail.

**Tests.** `TestAbandonedReservationIsReleasedWhileTheOwnReplicaHidesIt`, `TestUnrecordedOutcomeDelaysNoRelease`, `TestOfflineReservationBlocksNeitherTheStreamNorOtherReleases` and `TestOneFaultyPageDecidesNothing`.

**Cost.** Each sweep makes f+1 queries in place of one, and up to 2f+1 for a list that is changing. A reserved stream makes one more query at its start if a payment waits.

**Independent check.** No find on real processes. Five undated reservations with offline blocks, one of them a pacs.008, were released 15 s after the start of a voter's gateway, behind 50,000 and behind a million undated records.
A participant's were released too. Resends got `expired` at that gateway, at a standby that had missed the release, and after a restart.
