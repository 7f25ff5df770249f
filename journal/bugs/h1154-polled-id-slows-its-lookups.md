# H1154: each 404 of an ID makes its next lookup slower

Open. Test: `TestMemoryOfALookupDoesNotGrowWithTheRecordsOfItsID`.

Every 404 without `fence=false` stores a refusal record for one duplicate window. `Outbox.Find` reads only the newest record of each
partition, but first loads and sorts all index entries of the ID, under both of its keys. A monitor that looks up one absent ID
each second, which v0.4.0 served without storing anything, has about 700,000 records after a window. A fencing lookup calls `Find` twice.

| Records of one ID | Time of one `Find` | Allocated |
|---|---|---|
| 10,000 | 1.2 ms | Under 1 MiB |
| 100,000 | 14 ms | 7 MiB |
| 700,000 | 294 ms | 93 MiB |
| 3,000,000 | 774 ms | 349 MiB |

These are single runs on four shared cores, with the outbox on tmpfs. From 1 s on, the read would count as a stall, which can cause a takeover.

## Options, none of them built

- **Read only the end of the bucket.** One checksum covers all entries of a bucket, and the payment that holds the ID may be anywhere among them.
  This needs another index format.
- **Stream the bucket in chunks.** That bounds the memory, but the time still grows with the records. It also needs a merge of both keys' entries
  across all runs, on the read path of every payment.
- **Reuse the latest record** if it is later than the start of the term, the last issued fencing token and the last day's close, and order only a
  confirmation. That also ends the growth of the outbox and of history, so it is the better fix. It is unsafe as the dispatcher stands: a superseded term
  raises its latest sequence on a balance read, and can then issue a token that is later than its successor's record. A late copy with that token would pay after
  the next 404. Tokens must first come only from blocks in which the term held the session, and `model/records.pml` must check the rule.
