# W211: a row that reused an identifier of its batch got the wrong refusal

- **Found by** an independent comparison of batches with a sequential model.
- **Symptom.** A return with the ID of an earlier row got `unknown_original`, `ambiguous_original` or `future_date`, instead of `duplicate_id` or the outcome that it repeats.
  A future-dated row that was repeated after another row had used its UETR got `future_date`. No money moved wrongly.
- **Cause.** The returns of a segment are refused before its rows execute, and were not judged again. The repeated row shared the queue entry of its first copy, which only a use of its ID prevented.
- **Fix.** After the segment, such a return is compared with the record of its ID. A row shares no entry of its own call across another use of either identifier.
- **Cost.** One lookup for such a return, and one queue entry for such a row.
- **Tests.** Three of `reused_id_test.go` fail without the fix. The fourth shows that the first copy's outcome is still repeated.
