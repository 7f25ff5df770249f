package api

import (
	"fmt"

	"mirova.example/viewsync/payment"
)

// FindExactID returns the payment that is saved or pending under exactly paymentID, or nil. send makes the attempts
// of a lookup. A client sends an ID that fails payment.ValidateNewPaymentID only if this finds it.
func FindExactID(paymentID string, send func(*Request) error) (*OrderedPayment, error) {
	var found OrderedPayment
	err := send(NewLookupByID(paymentID, &found))
	// A gateway refuses the lookup of an absent ID that no new payment may have.
	isAbsent := HasCode(err, CodeNotFound) || HasCode(err, CodeInvalidRequest) && payment.ValidateNewPaymentID(paymentID) != nil
	switch {
	case isAbsent:
		return nil, nil
	case err != nil:
		return nil, err
	case found.ID != paymentID:
		return nil, nil
	}
	return &found, nil
}

// CheckPaymentID applies payment.ValidateNewPaymentID to an ID that is not saved, as a v0.4.0 gateway does not.
// It leaves the decision to the gateway if the token allows no lookup, and for a funding or defunding, which
// another agent may have saved.
func CheckPaymentID(submitted *Payment, send func(*Request) error) error {
	paymentID := submitted.ID
	if submitted.IsLiquidity() {
		return payment.ValidatePaymentID(paymentID)
	}
	idError := payment.ValidateNewPaymentID(paymentID)
	if idError == nil || payment.ValidatePaymentID(paymentID) != nil {
		return idError
	}
	saved, err := FindExactID(paymentID, send)
	switch {
	case saved != nil || HasCode(err, CodeInsufficientScope):
		return nil
	case err != nil:
		return fmt.Errorf("%s, and may only repeat a saved payment; its lookup failed: %w", idError.Error(), err)
	}
	return idError
}

// GetRepeatOutcome returns the outcome that a repeat of the saved payment gets.
func (p *OrderedPayment) GetRepeatOutcome() Outcome {
	return Outcome{ID: p.ID, Result: p.Result, Position: new(p.Position), Time: p.Time, Repeated: true}
}
