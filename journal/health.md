# Health that means something

## A stalled disk

With every `fdatasync` held, a replica still sent statuses that claimed to vote, so its peers called a restart safe that
stopped payments.

| Option | Why not |
|---|---|
| Peers count the votes that they receive | An idle cluster has none, and most votes go only to the leader |
| Order an empty block every second | History grows for ever on an idle cluster |
| Append a probe record | The log grows, and `Sync` would acknowledge a loss of votes |
| `fdatasync` with nothing dirty | It need not reach the device |

Chosen: after a second without a sync, rewrite and sync the zeros that follow the log. A replica claims to vote only while its
current write and its last sync took under a second. The last sync counts too, or a disk that takes 3 s for each would look healthy
a third of the time. A false claim therefore lasts at most about 2 s.

## Unreadable blocks

One `EIO` dropped the whole newest segment. Reading around the block was not enough: a block with a record header in it might have
held the latest vote, so the votes still counted as lost. A checksum of the registers and uncommitted blocks, 32 bytes at most
every 4 KiB, now proves the opposite. Unreadable bytes become 0xFF, because zeros would pass for a torn tail.

Both copies of the head were in one disk block. A partial write into an unreadable block needs a read, so it would fail at every
start; such a block is now replaced whole.

On a btrfs image with one bit flipped under the newest segment, 446c0b1 lost the segment and its votes. The current code reported the
one block and kept its votes.

## Listeners

A listener that stops accepting at its limit protects the process but lets idle connections lock out the monitoring. All listeners
now evict instead. With 4,096 open files and a 500 MB data limit, 4,200 unfinished requests or handshakes on each of the four
ports left the replica available, with 1,547 descriptors and 150 MB resident. 446c0b1 stopped answering.
