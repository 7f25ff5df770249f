package httpserver

import (
	"context"
	"slices"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// mapMessageIDs returns dispatch.Attempt.MessageIDs. Of the transactions with one ID, the first executes.
func (t *transfers) mapMessageIDs() map[string]string {
	if t.messageIDs == nil {
		return nil
	}
	messageIDs := make(map[string]string, len(t.ids))
	for index, paymentID := range slices.Backward(t.ids) {
		messageIDs[paymentID] = t.messageIDs[index]
	}
	return messageIDs
}

// recordRepeatedOrigins lets a later pacs.028 name the message of each transaction that has repeated a saved payment.
func (t *transfers) recordRepeatedOrigins(ctx context.Context, x *exchange, outcomes []api.Outcome) {
	var subjects []payment.Subject
	var messageIDs []string
	for index, messageID := range t.messageIDs {
		if outcomes[index].Repeated && messageID != "" {
			subjects = append(subjects, payment.Subject{Kind: payment.SubjectPaymentID, Text: outcomes[index].ID})
			messageIDs = append(messageIDs, messageID)
		}
	}
	if x.route.Term != nil && len(subjects) > 0 {
		x.route.Term.RecordRepeatedOrigins(ctx, subjects, messageIDs)
	}
}
