# H1154: each 404 of an ID makes its next lookup slower

Fixed. Tests: `TestMemoryOfALookupDoesNotGrowWithTheRecordsOfItsID` and `TestMergesKeepEveryRecordThatALookupNeeds`.

Every 404 without `fence=false` stores a refusal record for one duplicate window. `Outbox.Find` reads only the newest record of each
partition, but first loaded and sorted all index entries of the ID, under both of its keys. A monitor that looks up one absent ID
each second, which v0.4.0 served without storing anything, has about 700,000 records after a window. A fencing lookup calls `Find` twice.

| Records of one ID | Time of one `Find` | Allocated |
|---|---|---|
| 10,000 | 1.2 ms | Under 1 MiB |
| 100,000 | 14 ms | 7 MiB |
| 700,000 | 294 ms | 93 MiB |
| 3,000,000 | 774 ms | 349 MiB |

These are single runs on four shared cores, with the outbox on tmpfs. From 1 s on, the read would count as a stall, which can cause a takeover.

## Fix

Of a subject's refusals without a reason, a lookup needs only the latest of each partition. A merge of the index that meets 512 entries with one hash now reads their records, and leaves out the superseded ones.
The log keeps every record, so its digests, its proofs and all formats are unchanged. After 700,000 records in 2,800 syncs, a `Find` took 0.03 to 0.2 ms and allocated 7 to 48 KiB.

**Cost.** A merge reads each removed record once for each of its keys, and up to 16 records of any other key with 512 entries. One merge removes at most 65,536 entries of a key, so an index of an earlier release shrinks in steps.
Each 404 still adds a record to the outbox and to history.

`TestPollingDoesNotLengthenALookup` expected 2,000 reads for two rows with one ID, and now expects 2.

## Options that were not built

- **Replace the entry in the memory table.** That table is written every second, so it would not help against one lookup a second.
- **Read only the end of the bucket.** One checksum covers all entries of a bucket, and the payment that holds the ID may be anywhere among them.
  This needs another index format.
- **Stream the bucket in chunks.** That bounds the memory, but the time still grows with the records. It also needs a merge of both keys' entries
  across all runs, on the read path of every payment.
- **Reuse the latest record** if it is later than the start of the term, the last issued fencing token and the last day's close, and order only a
  confirmation. That also ends the growth of the outbox and of history. It is unsafe as the dispatcher stands: a superseded term
  raises its latest sequence on a balance read, and can then issue a token that is later than its successor's record. A late copy with that token would pay after
  the next 404. Tokens must first come only from blocks in which the term held the session, and `model/records.pml` must check the rule.
