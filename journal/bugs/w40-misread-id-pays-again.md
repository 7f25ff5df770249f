# W40: a file that settled under misread IDs paid again after the upgrade

**Found by** an independent check of the fixes for [concatenated XML](w6-concatenated-xml.md) and [byte-order marks](w33-byte-order-mark.md).

**How it showed.** 7ebecb2 submitted a CSV file with a mark in a row, and three concatenated ISO-8859-1 documents. After the upgrade, the unchanged files paid three of their four payments again.

**Cause.** Those fixes changed the ID that the same bytes have, so the gateway saw new payments.

**Fix.** The readers also compute the ID that earlier releases read. In a cluster that began before version 4, `submit` looks each up before it sends anything, and refuses the file if one is saved.

**Rejected.** Refusing all such files would also refuse new ones, for good. Sending the misread ID would need every other misread field too.

**Cost.** A third pass over such a file, a lookup for each such ID, and the scope `read-own`.

**Limits.** A payment whose ID is ASCII but whose reference was garbled gets `duplicate_id`. Split files and character references were missed: [W251](w251-misread-id-with-character-references.md).

**Tests.** `TestPaymentThatWasSavedUnderAMisreadIDIsNotSent`.

**Independent check.** Both files of the first case are refused, and reading the change found nothing. No existing test changed.
