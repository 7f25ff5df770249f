# W3002: an IBAN that could not be read became zeros, and was compared and paid

- **Found by** an independent test of the operator's tools, and a member bank's trial.
- **Symptom.** The return of a payment whose envelope the payee could not open credited `DE77100000000000000000`, a valid IBAN that had never paid. After `reassign-accounts`, the new owner
  returned a payment that the former member had already returned in full.
- **Cause.** A hidden IBAN became the one with its bank code and zeros. The return carried that value, and the new owner counted a former member's return only if its creditor equalled the original's debtor as text.
- **Fix.** An unknown IBAN stays a bank code, and the row marks it as one. The return's envelope then has no IBAN, which only a return may omit. The ledger never reads a plaintext, so no execution rule changes.
  A former member's return counts by its position and by the member that it paid, and both are public.
- **Rejected.** Showing the IBAN with zeros as a bank code when a return is read would also correct saved returns, but it would hide a real account 0, and a payer on v0.5.0 would still get the invented IBAN.
  Taking every account that is spelled like a mapped code for that code would misroute a return to an account with such an ID.
- **Cost.** A payer on v0.5.0 gets such a return with the bank codes and `"envelope": "unreadable"`, and so without its reference, until it upgrades. Returns that v0.5.0 has saved keep their zeros, and their resends are still recognized.
- **Tests.** `TestReturnOfAFormerMemberCountsAlthoughItsEnvelopeIsSealed` fails without the fix. `TestPaymentWithUnreadableIBANsCanBeReturned` had asserted the invented IBANs, and now asserts the bank codes.
- **Independent check.** No money moved wrongly. It found that v0.5.0 also refuses the receipt of such a return, and answers its resend with `unreadable_envelope` and the status `unknown`. The upgrade page says so.
  Waiting for protocol version 6 would avoid that only by paying invented IBANs for as long as the upgrade lasts, and programs of v0.5.0 also run under version 6.
