# Archives that a replica can attest, at any age

Timings are single runs of four replicas on tmpfs, on a 32-core machine with a load average near 100.

## The problem

A replica signed whatever a checksummed file in its archive directory held. Pruning verified only blocks above the prune
mark, so a file that was copied in later, or replaced, gave a false receipt and a double settlement. Pruning also needed an
operator, the archive back to block 1, and free disk space; and a query miss listed the whole directory.

## What to trust

| Option | Verdict |
|---|---|
| Verify at prune time, or when a file appears | A file can be replaced afterwards; size and modification time prove nothing |
| Check the commit certificate at each read | It covers the block but not its results, and backfilled blocks have none |
| Follow the result chain from the log at each read | Grows with age |
| Keep the result chain of every thousandth block | Cannot prove one member's part of a block without the whole block |
| **Verify once against the own result chain, record the hash of the file's table, check each read** | Chosen |

The records would be lost with the disk, and verifying a year again takes about 12 days. The replica therefore signs a copy
into the archive. Records never become false, so a rollback is harmless. Only the current key counts; the replica copies the
pages back to its disk so that it can sign them again after a rotation. Disabling each of five checks (frame hash, table hash,
final chain, catalog signature, derived fields of a member frame) made a test fail.

## Every path from outside bytes to a replica's word

The first six rows were changed and tested here. The others were read, or rest on the tests of their own packages.

| Bytes | Become | Check |
|---|---|---|
| Archive files | Receipts, chain and history digests, blocks for clients and backfill, claims of copies | As above. Was a checksum |
| Index, time and previous sequence in a member frame | Key histories | The result chain misses them, so verification encodes the group again and compares |
| The catalog in a shared archive | Trust in files | The member's current replica key |
| Certificates and proofs in archive files | An audit's verdict | The committee of their epoch, from genesis. An ended epoch can be neither extended nor forked |
| Other replicas' receipt signatures | A receipt | Strict Ed25519. Was ZIP-215, which other libraries reject |
| Results of a diverged application | Receipts and digests | Refused once divergence is noticed. They were still served |
| Backfilled blocks and results | The log | Both hash chains, backwards from a held block |
| Snapshot manifests and chunks | State, replies, checkpoint votes | A checkpoint certificate, then hashes |
| Proposals, batches, repaired blocks | Votes, execution | Signatures and certificates |
| Epoch proofs from peers or files | The committee | Verified from genesis |
| The accounts file | Genesis state | Its hash is in the fingerprint |
| Peers' claims of copies | Status | Not verified, and labelled as claims |
| `data/`, including a restored copy | Everything | Checksums and the owner's label only. It is as trusted as the key beside it; `verify` audits it |

## Format 2

Groups of 4 MiB hold one Zstandard frame for each member and one for the rest. A block costs one ranged read, and a member's
history only that member's bytes. A second copy by member would double the size; an index of offsets would still decompress the
others' bytes. Incoming payments can become a second kind of frame, derived and verified the same way.

| 800,000 payments, one core, writing and verifying | Bytes a payment | CPU, s |
|---|---|---|
| Default level, every certificate | 49.5 | 3.5 |
| Default level, the last certificate of each group | 47.5 | 2.7 |
| **Fastest level, the last certificate of each group** | 48.2 | 2.1 |

Format 1 took 107 bytes a payment, with version 1's longer instructions; the log of version 2 took 83 in the same run.
`archive` became slower, 13.9 s against 4.7 s for 25 million payments at the default level, because it compresses and verifies.

| Until a member with 5,000 of 25 million payments pays again, s | 446c0b1 | Now |
|---|---|---|
| From logs | 7.3, 7.6 | 2.3, 1.8 |
| From every replica's archive | 7.3 | 1.9 |
| From one archive | 78.7 | 3.1 |

The log still reads each block that holds a request of the member, but no longer hashes it. An index by member would add a write
to the commit path and save no disk operation. The last row gains mostly from the ledger's digests, which prove a single source.

With 30,000 files and a stream from an offline block, the busiest replica used 4.8 s of CPU in 10 s, and now 1.1 s.

## Pruning

- The prune mark became a set of ranges. With one number, closing a gap deleted everything below it, and a backfill could not
  pass through a limited log. The block after a gap stays, because the backfill verifies against it.
- A backfill mixes old blocks with new ones in each segment. Copying the new ones forward needs the writer and free space.
  Punching holes needs neither, and works from another process.
- Wrong guess: that mixed segments were the whole reason why a backfilled log could not be pruned. The unit tests passed, but on
  real processes nothing was pruned: a replica with no saved snapshot after a transfer had a prune limit of 0. It now saves one
  at once, marking an absent range needs none, and a distant older snapshot no longer counts. After a backfill of 4.2 million
  payments, 120 MiB stay, against 438 before.
- File boundaries follow from the chain, so replicas that share an archive agree on names without a listing or a lock. Turns are
  measured in chain weight, not time. At 300,000 payments a second a turn was shorter than a write, and 21 files were written 44
  times, each replacing a verified copy. A writer now discards its file if the name exists when it finishes. That saves no work,
  and a narrow race remains, after which the other replicas verify the file again.
- Only the search for foreign or removed files lists the archive, in the background and for at most 0.2% of the time.
