# The upgrade discarded an incoming index that could not be rebuilt

Found by an independent check of [the fix of lost identifiers](w3-incoming-identifiers.md), which caused it. A gateway of 7ebecb2 was upgraded while a block of the duplicate window was offline and
not in its statement index. Every return without a position then got 503, where 7ebecb2 settled it. The old index was deleted before the first read of history.

It is now renamed, and deleted once the new index has passed its cursor. History still comes first. If the replicas describe a day but do not supply one of its blocks, the rest of that day comes from the old records.
Each holds its whole entry, so the keys that 7ebecb2 had lost are computed again. The import needs the current key's signature of 7ebecb2, and checks every page and checksum.

Converting every old index in place was considered. It would trust records that were altered together with their checksums even where history can replace them.

Cost: twice the index's disk space during the rebuild, and 10 s for each offline day. A record that was forged under 7ebecb2 stays until its day expires, if its block is unavailable during the rebuild.

The upgrade from a4ee3aa shows the same 503, as it does with 7ebecb2's code. Anyone could have written that index, so it is still deleted, and the window's history must be online.

Tests: `TestIncomingIndexOfRelease7ebecb2SuppliesTheBlocksThatAreOffline`, `TestImportOfAnUnprovedIndexRestoresItsLostKeysAndRepeatsNoPayment`.

## Independent check

The first case passes, as does an upgrade beside a standby's intact or damaged checkpoint. By review, the old index could be deleted [before a restored one was downloaded](l131-damaged-checkpoint-replaces-outbox.md), which is fixed.
