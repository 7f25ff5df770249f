package httpserver

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// recordMessageConflicts lets a later pacs.028 tell each transaction that has got duplicate_id from the payment that holds its ID or UETR.
func (s *Server) recordMessageConflicts(ctx context.Context, x *exchange, listed []api.MessageConflict) error {
	if len(listed) == 0 {
		return nil
	}
	conflicts := make([]dispatch.MessageConflict, len(listed))
	for index, conflict := range listed {
		conflicts[index] = dispatch.MessageConflict{MessageID: conflict.MessageID, Subject: payment.Subject{Kind: payment.SubjectPaymentID, Text: conflict.ID}}
		if conflict.UETR != "" {
			conflicts[index].Subject = payment.Subject{Kind: payment.SubjectUETR, Text: strings.ToLower(conflict.UETR)}
		}
	}
	term, err := s.waitForTerm(ctx, x)
	if err == nil {
		err = term.RecordMessageConflicts(ctx, conflicts)
	}
	return dispatch.MarkUnknown(err)
}

// submitMessageConflicts serves a request with api.ConflictsParameter.
func (s *Server) submitMessageConflicts(ctx context.Context, x *exchange) error {
	if !x.hasScope(access.ScopePay) {
		return newError(http.StatusForbidden, api.CodeInsufficientScope, fmt.Sprintf("the token lacks the scope %s, which conflicts need", access.ScopePay))
	}
	var conflicts api.MessageConflictList
	if err := decodeBody(x.body, &conflicts); err != nil {
		return err
	}
	if len(conflicts) > api.MaxMessageConflicts {
		return newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, fmt.Sprintf("the body has more than %d conflicts", api.MaxMessageConflicts))
	}
	for index, conflict := range conflicts {
		if conflict.MessageID == "" || (conflict.ID == "") == (conflict.UETR == "") {
			return newInvalidError(fmt.Errorf("conflict %d needs message_id, and exactly one of id and uetr", index))
		}
		if err := cmp.Or(payment.ValidateUETR(strings.ToLower(conflict.UETR)), payment.ValidatePaymentID(cmp.Or(conflict.ID, conflict.UETR))); err != nil {
			return newInvalidError(fmt.Errorf("conflict %d: %w", index, err))
		}
	}
	if err := s.verifyCaller(ctx, x); err != nil {
		return err
	}
	if err := s.recordMessageConflicts(ctx, x, conflicts); err != nil {
		return err
	}
	x.writer.WriteHeader(http.StatusNoContent)
	return nil
}
