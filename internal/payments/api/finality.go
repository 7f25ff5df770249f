package api

import "mirova.example/viewsync/payment"

// IsFinal reports whether the payment has used up its ID, so that every copy, resend and cancellation gets this outcome.
func (o *Outcome) IsFinal() bool { return o.Position != nil && o.Status != StatusUnknown }

// ApplyFinalityRule sets StatusUnknown unless the outcome is final, or is a refusal after which a new ID cannot pay twice.
// It is the rule of every entry of a gateway. Clients apply it too, because a gateway of v0.5.0 says rejected instead.
//
// The holder of a duplicate's ID may have settled. A refused cancellation has used up no ID, so a caller that is still
// waiting may resend the payment with success, unless it has a mistyped IBAN. The gateway says itself if that may become an account.
func (o *Outcome) ApplyFinalityRule(isCancellation bool) {
	isUncancelled := isCancellation && o.Reason != payment.ReasonUnknownAccount.String()
	if !o.IsFinal() && (isUncancelled || o.Reason == payment.ReasonDuplicateID.String()) {
		o.Status = StatusUnknown
	}
}
