package paymentfile

import (
	"fmt"
	"strings"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// StatusFinder returns the status of the payment that is saved or pending under exactly paymentID, or an empty string.
type StatusFinder func(paymentID string) (status string, _ error)

// HasMisreadID reports whether an earlier release may have read another ID for p.
func (p *Payment) HasMisreadID() bool { return p.MisreadID != "" || p.MisreadIDCandidates != "" }

// RequireSavedID returns p.RepeatOnlyError, which must be set, unless a payment is saved under exactly the ID of p.
func (p *Payment) RequireSavedID(findStatus StatusFinder) error {
	status, err := findStatus(p.ID)
	switch {
	case err != nil:
		return fmt.Errorf("%s; it may only repeat a saved payment, and its lookup failed: %w", p.RepeatOnlyError.Error(), err)
	case status == "":
		return p.RepeatOnlyError
	}
	return nil
}

// CheckMisreadIDs returns an *Error if p is saved under its MisreadID or one of its MisreadIDCandidates, because it would
// settle again under its ID.
func (p *Payment) CheckMisreadIDs(findStatus StatusFinder) error {
	if payment.ValidatePaymentID(p.MisreadID) == nil {
		if err := p.refuseMisreadRepeat(p.MisreadID, findStatus); err != nil {
			return err
		}
	}
	for line := range strings.Lines(p.MisreadIDCandidates) {
		err := p.refuseMisreadRepeat(strings.TrimSuffix(line, "\n"), findStatus)
		// The file itself shows no misreading, so it stays payable without the scope read-own.
		if api.HasCode(err, api.CodeInsufficientScope) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Payment) refuseMisreadRepeat(misreadID string, findStatus StatusFinder) error {
	status, err := findStatus(misreadID)
	if err != nil {
		return fmt.Errorf("line %d: look up ID %q, as which an earlier release read %q: %w", p.Line, misreadID, p.ID, err)
	}
	if status != "" {
		return NewError(p.Line, "", "an earlier release saved payment %q under the misread ID %q, with status %q; remove it from the file", p.ID, misreadID, status)
	}
	return nil
}
