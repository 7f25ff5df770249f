package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"mirova.example/viewsync/internal/gateway/acceptance"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const (
	maxDecisionsBodySize = 1 << 20
	// decisionsBudget bounds the total body size of the requests with decisions. Payments take none of it.
	decisionsBudget = 8 * maxDecisionsBodySize
)

func hasReservation(outcomes []dispatch.Outcome) bool {
	return slices.ContainsFunc(outcomes, func(outcome dispatch.Outcome) bool { return outcome.Record.IsReserved() })
}

// decodeChange decodes the body of a request that changes the ledger without the paying session.
func (s *Server) decodeChange(ctx context.Context, writer http.ResponseWriter, body []byte, target any) error {
	if err := decodeBody(body, target); err != nil {
		return err
	}
	if err := s.Elector.WaitForRecentRevocations(ctx); err != nil {
		return err
	}
	return recheckToken(writer)
}

// convertChangeError returns the response to a request that may have changed the ledger, and that is safe to repeat.
func convertChangeError(err error) error {
	if errors.Is(err, acceptance.ErrVersion) {
		return err
	}
	return newError(http.StatusGatewayTimeout, api.CodeOutcomeUnknown, fmt.Sprintf("outcome unknown; send the request again (%v)", err))
}

func (s *Server) getPosition(ctx context.Context, writer http.ResponseWriter, _ *http.Request) error {
	if err := waitForRateLimit(ctx, s.ReadLimit); err != nil {
		return err
	}
	result, position, err := s.Acceptance.ReadPosition(ctx)
	if err == nil {
		writeBody(writer, http.StatusOK, api.NewMemberPosition(s.Member, &result, position, s.Currency))
	}
	return err
}

func (s *Server) setAcceptance(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	encoded, err := receiveBody(writer, request, maxBodySize)
	if err != nil {
		return err
	}
	var body api.Acceptance
	if err := s.decodeChange(ctx, writer, encoded, &body); err != nil {
		return err
	}
	mode, err := payment.ParseAcceptanceMode(body.Mode)
	if err != nil {
		return newInvalidError(err)
	}
	return s.changeSetting(ctx, writer, request, &settingChange{
		instruction: payment.AppendSetAcceptance(nil, mode), action: audit.ActionSetAcceptance, value: body.Mode,
		writeOutcome: func(payment.Result, api.Position) error {
			writeBody(writer, http.StatusOK, &body)
			return nil
		},
	})
}

func (s *Server) submitDecisions(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	outcomes, err := s.executeDecisions(ctx, writer, request)
	if err == nil {
		writeBody(writer, http.StatusOK, &api.BatchOutcome{Outcomes: outcomes})
	}
	return err
}

// executeDecisions holds the body's share of decisionsBudget until it returns, but not while the caller reads the response.
func (s *Server) executeDecisions(ctx context.Context, writer http.ResponseWriter, request *http.Request) ([]api.Outcome, error) {
	upload := &budgetedUpload{ctx: ctx, budget: s.decisionBytes}
	defer upload.releaseBudget()
	encoded, err := upload.receiveBody(writer, request, maxDecisionsBodySize)
	if err != nil {
		return nil, err
	}
	var body api.Decisions
	if err := s.decodeChange(ctx, writer, encoded, &body); err != nil {
		return nil, err
	}
	decisions, err := parseDecisions(body.Decisions)
	if err != nil {
		return nil, err
	}
	return s.decidePayments(ctx, decisions)
}

// decidePayments returns the final outcome of the payment of each decision, or an error that is a response.
func (s *Server) decidePayments(ctx context.Context, decisions []payment.Decision) ([]api.Outcome, error) {
	if err := s.Acceptance.FindTransfers(ctx, decisions); err != nil {
		return nil, convertChangeError(err)
	}
	caller := getCaller(ctx)
	results, err := s.orderDecisions(ctx, caller.TokenName, caller.GetLimits(), decisions)
	if err != nil {
		return nil, err
	}
	outcomes := make([]api.Outcome, len(results))
	var transfer payment.Instruction
	for index := range results {
		outcomes[index] = newDecisionOutcome(&results[index], decisions[index].Reservation, &transfer)
	}
	return outcomes, nil
}

// orderDecisions is the only way from a caller to Acceptance.Decide, and follows Acceptance.FindTransfers. Its error is a response.
func (s *Server) orderDecisions(ctx context.Context, tokenName string, limits *access.Limits, decisions []payment.Decision) ([]acceptance.DecisionOutcome, error) {
	known := slices.DeleteFunc(slices.Clone(decisions), func(decision payment.Decision) bool { return decision.Transfer == nil })
	if err := s.enforceDecisionLimits(tokenName, limits, known); err != nil {
		return nil, err
	}
	if err := s.auditDecisions(ctx, tokenName, known); err != nil {
		return nil, err
	}
	results, err := s.Acceptance.Decide(ctx, decisions)
	if err != nil {
		return nil, convertChangeError(err)
	}
	return results, nil
}

func parseDecisions(submitted []api.Decision) (decisions []payment.Decision, err error) {
	switch {
	case len(submitted) == 0:
		return nil, newInvalidError(errors.New("decisions is empty"))
	case len(submitted) > api.MaxDecisions:
		return nil, newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, fmt.Sprintf("the body has more than %d decisions", api.MaxDecisions))
	}
	decisions = make([]payment.Decision, len(submitted))
	for index := range submitted {
		decisions[index], err = submitted[index].Parse()
		if err != nil {
			return nil, newInvalidError(fmt.Errorf("decisions[%d].%w; no decision was sent", index, err))
		}
	}
	return decisions, nil
}

// newDecisionOutcome overwrites transfer.
func newDecisionOutcome(result *acceptance.DecisionOutcome, reservation payment.Position, transfer *payment.Instruction) api.Outcome {
	entry := result.Entry
	if entry == nil {
		return api.Outcome{Result: api.Result{
			Status: api.StatusUnknown, Reason: payment.ReasonNotReserved.String(),
			Reservation: &api.Position{Sequence: protocol.Sequence(reservation.Sequence), Index: reservation.Index},
		}}
	}
	_ = transfer.Decode(entry.Instruction) // The ledger has reserved it.
	final := dispatch.Outcome{State: dispatch.StateExecuted, Record: &outgoingindex.Record{
		Sequence: entry.Sequence, Index: entry.Index, Time: int64(entry.Time), Instruction: entry.Instruction, Result: entry.Result,
	}}
	if result.IsRepeated {
		final.State = dispatch.StateRepeated
	}
	return newOutcome(string(transfer.ID), &final)
}
