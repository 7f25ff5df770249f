# `trust_format_1_outbox` deleted the old outbox, and the gateway still could not pay

Found by an independent test of upgrades. The first start named an offline block and advised the setting. With it, the gateway imported and deleted the old outbox, and gave the same advice.

The first start had stored a cursor and a gap, and the import took the old progress only if the cursor was 0. It now merges both: a block is unread only if neither covers it.

Two more paths deleted that outbox too early. A read error, which may be transient, counted as damage and led to the deletion; the database now stays until history has supplied its payments.
And an import into an unsigned store was discarded with that store at its verification; such a store is now emptied first. A sweep of failed calls and power losses in the new store found nothing more.

Cost: an unreadable old outbox keeps its disk space until the reconciliation ends. One that 7ebecb2 has already deleted in this way must come from a backup, or be replaced by history.

Tests: `TestImportClosesTheGapOfAnEarlierStart`, `TestFormat1OutboxOutlastsAFailureToReadIt`, `TestNoFailedCallOrPowerLossDuringTheImportLosesAPayment`.

## Independent check

The first case passes, and a review of the merge of progress and of each deletion found no fault. The fixture's new key is what a gateway uses, and the test is as strict.
