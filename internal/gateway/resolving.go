package gateway

import (
	"context"
	"strings"
	"sync"

	"mirova.example/viewsync/internal/gateway/submitter"
	"mirova.example/viewsync/internal/payments/api"
)

// resolvingCalls holds the identifiers of this gateway's calls with returns, which the payer learns of only once their
// originals are resolved. It is safe for concurrent use.
type resolvingCalls struct {
	mutex   sync.Mutex
	holders map[submitter.Identifier]identifierHolders
}

type identifierHolders struct {
	rowCount int
	// paymentID is that of the latest row.
	paymentID string
}

// addCall holds the identifiers of payments until removeCall.
func (r *resolvingCalls) addCall(payments []api.Payment) (removeCall func()) {
	r.changeCounts(payments, 1)
	return func() { r.changeCounts(payments, -1) }
}

func (r *resolvingCalls) changeCounts(payments []api.Payment, change int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.holders == nil {
		r.holders = map[submitter.Identifier]identifierHolders{}
	}
	for index := range payments {
		row := &payments[index]
		for _, identifier := range []submitter.Identifier{{Text: row.ID}, {Text: strings.ToLower(row.UETR), IsUETR: true}} {
			holders := r.holders[identifier]
			if holders.rowCount += change; change > 0 {
				holders.paymentID = row.ID
			}
			if r.holders[identifier] = holders; holders.rowCount == 0 {
				delete(r.holders, identifier)
			}
		}
	}
}

// findPaymentID returns the ID of a row that has identifier, or empty text.
func (r *resolvingCalls) findPaymentID(identifier submitter.Identifier) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.holders[identifier].paymentID
}

// lookUpPayment reports a payment of resolvingCalls as pending, rather than fence its call.
func (s *server) lookUpPayment(ctx context.Context, identifier submitter.Identifier) (submitter.Outcome, error) {
	pendingID := s.resolvingCalls.findPaymentID(identifier)
	found, err := s.submitter.Lookup(ctx, identifier, pendingID == "")
	if err == nil && found.State == submitter.StateAbsent && pendingID != "" {
		found = submitter.Outcome{State: submitter.StatePending, PendingID: pendingID}
	}
	return found, err
}
