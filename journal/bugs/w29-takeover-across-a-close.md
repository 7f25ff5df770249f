# A takeover across a day close reordered a batch

Suspected in a load run of an independent test of the gateway, and reproduced by one of the clients. A standby repeated a batch after the close, and its
`future_date` row executed after a later row that the first payer had settled. The first refusal had left no record.

The fix and its cost are in [the entry on batch order](w5-batch-order.md). `TestRefusedRowStaysRefusedInATakeoverAcrossADayClose` fails without it.

**Independent check.** The change was read and the original case passes. No further trigger was run.
