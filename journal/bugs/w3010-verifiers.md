# W3010: a verifier accepted false receipts

- **Found by** an independent test of tokens, privacy and receipts.
- **Symptom.** The Node.js verifier printed `Valid` for a million to an IBAN that had received nothing, and for `rejected` of a payment that had settled.
- **Cause.** It took any account that began an IBAN for that IBAN's bank code. It also followed the format's specification, which called every reason but one `rejected`, although twelve use up no ID.
  The same mistake was in Go: `receipt verify` printed `Valid`, added a line `Not final` and exited with 0, and `paymentclient.VerifyReceipt` returned nil.
- **Fix.** The specification lists the final reasons and refuses all others. All three verifiers refuse a result that is not final. An envelope may complete only an account of the form 224, and only with a valid IBAN.
- **Tests.** `TestBothVerifiersAcceptOnlyFinalResults` and `TestBothVerifiersLetAnEnvelopeCompleteOnlyABankCode` give both verifiers genuine signatures on true and false claims. They disagreed on 170 receipts before the fix.
  `TestReceiptsThatOnlyEarlierReleasesIssueStillVerify` had required that a receipt of `future_date` passes, and now requires that only its signatures do.
- **Wrong guess.** The first test also generated results that no ledger gives, such as a cancellation that settles. The verifiers differ on those, and no correct replica signs one.
- **Cost.** A receipt of such a refusal, which v0.4.0 could issue, now fails with a message that says why.
