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

// auditDecisions names each payment by the position of its reservation.
func (s *Server) auditDecisions(ctx context.Context, tokenName string, decisions []payment.Decision) error {
	positions := map[audit.Action][]string{}
	for _, decision := range decisions {
		action := audit.ActionAccept
		if decision.Verdict == payment.VerdictReject {
			action = audit.ActionReject
		}
		positions[action] = append(positions[action], fmt.Sprint(decision.Reservation.Sequence, ".", decision.Reservation.Index))
	}
	var entries []audit.Entry
	for action, subjects := range positions {
		entries = append(entries, audit.Entry{TokenName: tokenName, Action: action, Subjects: subjects})
	}
	return s.Audit.WriteEntries(ctx, entries...)
}

// auditRefusal logs the route in place of the path, which may hold a private account or a misplaced secret.
func (s *Server) auditRefusal(writer *loggedWriter, pattern string) {
	if writer.status != http.StatusUnauthorized && writer.status != http.StatusForbidden {
		return
	}
	s.Audit.RecordRefusal(audit.Entry{
		TokenName: writer.presentedTokenName, Action: audit.ActionRefuseRequest, Subjects: []string{pattern},
		Value: fmt.Sprint(writer.status, " to ", writer.request.RemoteAddr),
	})
}
