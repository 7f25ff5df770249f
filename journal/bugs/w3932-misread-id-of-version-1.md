# W3932: an ID that v0.1.0 had garbled paid again (fixed)

- **Found by** an independent test of the clients, while it wrote the test of [H3931](h3931-search-of-misread-ids.md), and then on real processes.
- **Symptom.** v0.1.0 had saved `MÄRZ-Ö` as `MÃ„RZ-Ö`. After the upgrade, the split file paid it again with a token that can only pay. It was refused if the member had first made any undated payment.
- **Cause.** The scan of [W251](w251-misread-id-with-character-references.md) visited the partitions that have a summary. The records of protocol version 1 are in partition 0, but in no summary.
  The test of that scan made undated payments first.
- **Fix.** The scan always visits partition 0.
- **Test.** `TestMisreadIDOfVersion1DoesNotPayAgainAsTheFirstLaterPayment`.
- **Independent check.** The IDs of v0.1.0 were still found after v0.5.0, and then a build without this fix, had written the indexes.
