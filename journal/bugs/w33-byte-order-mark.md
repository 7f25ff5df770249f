# W33: a byte-order mark entered a payment ID

**Found by** a second independent test of the clients.

**How it showed.** In `cat header.csv rows.csv`, the first row settled under an ID with an invisible character, and again from a clean file.

**Cause.** Only the mark at the start of the file was removed.

**Fix.** A mark at the start of a row is removed too.

**Not changed.** IDs that differ in Unicode normalization stay different: normalizing now would make every saved decomposed ID payable again.

**Tests.** `TestByteOrderMarkOfAConcatenatedFileIsNoPartOfAnID`.

**Independent check.** A file that 7ebecb2 had paid [paid again](w40-misread-id-pays-again.md), and [an exported ID changed](w41-mark-in-an-exported-id.md).
