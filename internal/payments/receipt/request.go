package receipt

import (
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/payments/api"
)

// NewRequestByPosition returns the request for the receipt of the payment at position.
func NewRequestByPosition(position api.Position, issued *Receipt) *api.Request {
	request := &api.Request{Method: http.MethodGet, Path: api.GetReceiptPath(position), Result: issued}
	request.MatchResult = func() error {
		if issued.Payment.Position != position || len(issued.Signatures) == 0 {
			return fmt.Errorf("it is no receipt of position %s", api.FormatPosition(position))
		}
		return nil
	}
	return request
}

// LookupResult is a Receipt, or the ID and status of a pending payment.
type LookupResult struct {
	Receipt
	ID     string `json:"id"`
	Status string `json:"status"`
}

// NewRequestByID returns the request for the receipt of the member's payment with paymentID.
func NewRequestByID(paymentID string, result *LookupResult) *api.Request {
	request := &api.Request{Method: http.MethodGet, Path: api.GetPaymentPath(paymentID) + "/receipt", Result: result}
	request.MatchResult = func() error {
		isPending := result.Status == api.StatusPending && api.IsSameID(result.ID, paymentID)
		isIssued := len(result.Signatures) > 0 && api.IsSameID(result.Payment.ID, paymentID)
		if !isPending && !isIssued {
			return fmt.Errorf("it is no receipt of payment %q", paymentID)
		}
		return nil
	}
	return request
}
