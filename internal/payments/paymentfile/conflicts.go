package paymentfile

import (
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// ListMessageConflicts returns the conflicts of the transactions that have got duplicate_id. getPayment returns the one of outcomes[index].
func ListMessageConflicts(outcomes []api.Outcome, getPayment func(index int) *Payment) (conflicts []api.MessageConflict) {
	for index := range outcomes {
		if outcomes[index].Reason == payment.ReasonDuplicateID.String() {
			conflicts = append(conflicts, getPayment(index).listConflicts(outcomes[index].ID)...)
		}
	}
	if len(conflicts) == 0 {
		return nil
	}
	// A message that also has the holder itself keeps that one's outcome.
	hasHolder := map[api.MessageConflict]bool{}
	for index := range outcomes {
		if outcomes[index].Position != nil {
			for _, conflict := range getPayment(index).listConflicts(outcomes[index].ID) {
				hasHolder[conflict] = true
			}
		}
	}
	return slices.DeleteFunc(conflicts, func(conflict api.MessageConflict) bool { return hasHolder[conflict] })
}

// listConflicts returns a conflict for paymentID, which is the ID of p, and one for its UETR if it has one. It returns none without a message.
func (p *Payment) listConflicts(paymentID string) []api.MessageConflict {
	messageID := p.Original.MessageID
	if messageID == "" {
		return nil
	}
	conflicts := []api.MessageConflict{{MessageID: messageID, ID: paymentID}}
	if p.UETR != "" {
		conflicts = append(conflicts, api.MessageConflict{MessageID: messageID, UETR: strings.ToLower(p.UETR)})
	}
	return conflicts
}
