# W211: a row that reused an identifier of its batch got the wrong refusal

- **Found by** an independent comparison of batches with a sequential model.
- **Symptom.** A return with the ID of an earlier row got `unknown_original`, `ambiguous_original` or `future_date`, instead of `duplicate_id` or the outcome that it repeats.
  A future-dated row that was repeated after another row had used its UETR got `future_date`. No money moved wrongly.
- **Cause.** The returns of a segment are refused before its rows execute, and were not judged again. The repeated row shared the queue entry of its first copy, which only a use of its ID prevented.
- **Fix.** After the segment, such a return is compared with the record of its ID. A row shares no entry of its own call across another use of either identifier.
- **Cost.** One lookup for such a return, and one queue entry for such a row.
- **Tests.** Three of `reused_id_test.go` fail without the fix. The fourth shows that the first copy's outcome is still repeated.

## Differences that remain in that comparison

After the fix, about 4% of the model's batches still differed, as before it, and each had been resent after a 504 that [marks refusals](w61-retry-after-an-expired-id.md). The resend judges a refused row again,
when later rows of its batch have executed. It may then name another reason, such as `duplicate_id`, or repeat the outcome of an identical later row.
That breaks no promise: the answer is true of the call that gets it, and no such row executed.

**Independent check.** On real processes, 2,794 batches without headers, which are never resent, matched that model in every reason. So did the executed rows of 912 batches under kills, pauses and cuts.
