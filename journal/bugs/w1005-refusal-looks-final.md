# W1005: a refusal that is not final looked final

- **Symptom.** The stream showed a `future_date` refusal as `rejected`, and later the same ID as `settled`.
- **Cause.** Readers omitted a list of exceptions: `not_paying_session`, and a repeated funding. So they also showed `expired_date`, `return_exceeds_original`,
  `malformed_instruction`, and a funding's `duplicate_id` or `not_authorized`.
- **Fix.** `api.DecodeTransfer`, which every stream, export and receipt uses, shows an entry only if it used up its ID or is the load of a trial cluster.
  Statements book only settled payments, and were right. A statement index of v0.4.0 needs no migration, since entries are filtered when they are read.
- **Rejected.** A new status `refused` would break programs that accept only the documented ones. It would also be incomplete, because gateways decide most refusals without ordering the payment.
- **Old receipts.** Earlier releases issued receipts for such entries, and a stored receipt must verify. It does, and `Receipt.IsFinal` is false.
- **Tests.** `TestOnlyFinalOutcomesArePayments`, `TestReceiptsThatOnlyEarlierReleasesIssueStillVerify`.
