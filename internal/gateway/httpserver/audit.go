package httpserver

import (
	"context"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/payment"
)

// auditChange precedes a change that needs no paying session. The term logs all others.
func (s *Server) auditChange(ctx context.Context, action audit.Action, value string, subjects ...string) error {
	return s.Audit.WriteEntries(ctx, audit.Entry{TokenName: getCaller(ctx).TokenName, Action: action, Subjects: subjects, Value: value})
}

// auditDecisions names each payment by the position of its reservation. It omits what the token has already sent.
func (s *Server) auditDecisions(ctx context.Context, tokenName string, decisions []payment.Decision) error {
	positions := map[audit.Action][]string{}
	added := make(map[loggedDecision]bool, len(decisions))
	for _, decision := range decisions {
		key := loggedDecision{tokenName, audit.ActionAccept, decision.Reservation}
		if decision.Verdict == payment.VerdictReject {
			key.action = audit.ActionReject
		}
		if !added[key] && !s.loggedDecisions.hasDecision(key) {
			added[key] = true
			positions[key.action] = append(positions[key.action], formatReservation(decision.Reservation))
		}
	}
	var entries []audit.Entry
	for action, subjects := range positions {
		entries = append(entries, audit.Entry{TokenName: tokenName, Action: action, Subjects: subjects})
	}
	if err := s.Audit.WriteEntries(ctx, entries...); err != nil {
		return err
	}
	s.loggedDecisions.addDecisions(added)
	return nil
}

func formatReservation(position payment.Position) string {
	return fmt.Sprint(position.Sequence, ".", position.Index)
}

// auditRefusal follows each response, and each error line of a payment stream. It logs those with status 401 or 403.
// pattern is that of the route, because a path may hold a private account or a misplaced secret.
func (s *Server) auditRefusal(tokenName, pattern, remoteAddress string, status int) {
	if status != http.StatusUnauthorized && status != http.StatusForbidden {
		return
	}
	s.Audit.RecordRefusal(audit.Entry{
		TokenName: tokenName, Action: audit.ActionRefuseRequest, Subjects: []string{pattern}, Value: fmt.Sprint(status, " to ", remoteAddress),
	})
}
