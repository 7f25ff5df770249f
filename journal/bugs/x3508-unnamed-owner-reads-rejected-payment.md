# X3508: a payment that was rejected with `creditor_member_required` was encrypted for whoever had opened the ID

Found by an independent test of the operator's tools.

**Symptom.** In a cluster with an opening account whose ID is no IBAN, a payment to `SAVINGS-1` without `expected_creditor_member` was rejected, but the member that had opened that ID read its reference and names.

**Cause.** The query for owners does not say whether a payment must name the owner, and the gateway encrypted for any owner that it returned.

**Fix.** From protocol version 6, a new query returns that too, computed by the rule that rejects the payment. The gateway then encrypts for the payer alone.

**Tests.** `TestCreditorQuerySaysWhetherAPaymentMustNameTheOwner` and `TestOnlyThePayerReadsAPaymentThatLacksARequiredMember`.

**Rejected.** A flag in the old response, which gateways of v0.5.0 would take for a member's number. Encrypting for the payer first, which would stop the paying session at each first payment to an opening account.

**Limit.** Under version 5 the replicas may lack the query, so the leak ends with the activation.
