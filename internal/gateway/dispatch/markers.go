package dispatch

import "mirova.example/viewsync/payment"

// RefuseMarkerRepeat turns the repeat of a payment that v0.4.0 has saved under a marker of a missing value, such as NULL,
// into a duplicate. Without a UETR, the resend of that payment and a new, equal order have the same bytes.
func (o *Outcome) RefuseMarkerRepeat(paymentID string) {
	if o.State != StateRepeated || payment.ValidateNewPaymentID(payment.CleanPaymentID(paymentID)) == nil {
		return
	}
	if DecodeTransfer(o.Record).UETR == "" {
		*o = Outcome{State: StateRefused, Reason: payment.ReasonDuplicateID}
	}
}
