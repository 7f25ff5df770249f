# What a replica deletes, and what it trusts

**Problem.** With `EIO` on every read, a prune of 10 blocks deleted 205 of 207 segments (A12). A copied archive file was never
synced, and a catalog entry closed a gap whose file was missing (A13). The rule now: delete only what is proved durable elsewhere,
and take only `ENOENT` for absence. The gateway's files are in `gateway-files.md`.

## Method

`faultfs.SweepCalls` repeats an operation with a fault at each of its I/O calls, reads included: one `EIO`, one `EMFILE`, a full
disk, unreadable data, unreadable metadata, or everything failing. One seeded power loss follows each run. Key and token files are
real files, so `syscallfault` uses strace to fail or kill at each system call. It cuts no power; it checks in the trace that each
file is synced before its rename and each directory afterwards.

## Places

"Sweep" says whether one covers the place. Places in bold had a fault.

| Deletes or overwrites | Proof | Fault in a4ee3aa | Sweep |
|---|---|---|---|
| **A segment** | Every span is a pruned record or zeros; or a later summary's highest sequence is pruned with all before it | Unreadable counted as empty. One `EIO` on an open was enough | Yes |
| **A hole in a segment** | The same, span by span | A hole could extend over an unreadable span (read) | Yes |
| **Which segments are closed** | `head` | The two highest names, so leftovers of a restore exposed the open segment | Yes |
| An index file | All 65,536 sequences are in the mark | | Its listing only |
| **Blocks, by the prune mark** | The file is read again, and synced with its directory; the manifest's name is synced | No sync | Yes |
| **A gap, by the prune mark** | The same; a prefix only if a listing lacks it or it is in cold storage | A catalog entry. Without a catalog, one verified file closed everything below it | Yes |
| **A gap from block 1 that no peer fills** | None. The log must hold no block of it, and it is reported as missing | Silent, and took unreadable blocks along (read) | No |
| **The log's state, at a start** | Damage is read twice, and the device must still read a label | One `EIO` lost votes; a lasting one lost the whole log for good | Yes |
| **A log, by `Format`** | No head, and a listing without segments | A failed listing was an empty directory | Yes |
| **An unreadable block** | A gap only until the next start | The next summary forgot it for good | Own test |
| **A manifest, at a start** | It was read and is invalid | Unreadable counted as invalid | Yes |
| Old manifests, chunks and table entries | A newer manifest is durable; or they are damaged, and state is recomputed | | Yes |
| A torn tail; temporary files | No later record proves a sync; no final name | | Yes |
| **An archive file** | Never: `link` and `If-None-Match` | A check, then a rename or an unconditional completion | Yes |
| Catalog objects | Merged with what was read; records can be recomputed | | Yes |
| Statement index segments | Recomputed from history | | No |
| **A key, in a rotation** | The proof of its retirement is durable | An unreadable `.next` key was skipped as absent | Yes |
| **A token** | `ENOENT`, under a lock | A failed `lstat` let `create` replace one; concurrent commands raced | Yes |
| **A new directory** | Exclusive creation; `init` removes only what it made | Its own name was not synced | `setup keys` only |
| `epochs.bin` | Verified from genesis, and fetched again if short | | No |

| Trusts | Check | Fault in a4ee3aa |
|---|---|---|
| **The prune mark** | Checksum | **The result of the check was discarded**: one flipped bit deleted unarchived history |
| Records, summaries, labels, index entries, epoch proofs | Checksums, most seeded with their position | |
| Manifests and chunks | The hash in the name; hash or checksum | |
| Archive files | The result chain once, then hashes on each read | |
| **That a verified file exists** | Its own name in a listing, and a probe of content | Any name that covered its range |
| **The signed catalog** | Signature; read again every 10 s | A lost copy was never written again |
| Cluster file, genesis, keys | Fingerprint, hash, public key | |
| **No `settings.toml`** | `ENOENT` of the name itself | A broken link gave the defaults, and so another archive |

Left: a key file that cannot be read at the moment of an epoch change counts as absent. The replica then reports that it signs
nothing, until a restart. After a failed `fsync` of a copied file, Linux lets a second one succeed without the data.

## A gap after a lost disk

| Option | Result |
|---|---|
| Check that each file exists | Misses a truncated or damaged restore |
| Read every file first | `history_complete` would wait for 61 TB after a year, with a needless backfill beside it |
| Let the prune mark shrink when a file is lost | One old file brought back, or an unmounted volume, would start a backfill of years |
| **Defer the backfill in memory, and mark each file as pruned once it is read** | Chosen. The start is as fast as before; the price is one background read of the archive |

## Lost or offline (A8)

A lost bucket looks like files that went offline oldest first, as soon as the next file is written. No rule can tell them apart, so the
operator states `offline_through`. A marker in the archive would need no restart, but would let the bucket's writer silence everyone.
Archived ranges have their own count, because one shared bucket is a supported setup and must not raise `history_scarce` for ever.
