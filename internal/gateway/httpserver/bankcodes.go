package httpserver

import (
	"context"
	"net/http"

	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// mappingFailures explains the conflicts for which the ledger does not set a settlement account.
var mappingFailures = map[payment.Reason]string{
	payment.ReasonBankCodeNotOwned: "the bank code is not assigned to this member; the motion bank-code assigns it",
	payment.ReasonBankCodeInUse:    "an account other than settlement_account exists under the bank code",
	payment.ReasonAccountLimit:     "the bank code has moved too often within the duplicate window, or too many codes are mapped",
	payment.ReasonAccountClosed:    "settlement_account is closed",
	payment.ReasonAmbiguousAccount: "settlement_account matches several accounts; give the exact ID",
}

var errUnknownSettlementAccount = newError(http.StatusNotFound, payment.ReasonUnknownAccount.String(), "settlement_account is not an account of this member")

func (s *Server) setSettlementAccount(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	encoded, err := receiveBody(writer, request, maxBodySize)
	if err != nil {
		return err
	}
	var body api.BankCodeRequest
	if err := s.decodeChange(ctx, writer, encoded, &body); err != nil {
		return err
	}
	code := getPathValue(request, "code")
	instruction, err := payment.AppendSetSettlementAccount(nil, code, body.SettlementAccount)
	if err != nil {
		return newInvalidError(err)
	}
	if err := s.refuseCustomer(ctx, body.SettlementAccount, errUnknownSettlementAccount); err != nil {
		return err
	}
	return s.changeSetting(ctx, writer, request, &settingChange{
		instruction: instruction, action: audit.ActionSetSettlementAccount, value: body.SettlementAccount, subjects: []string{code},
		writeOutcome: func(result payment.Result, position api.Position) error {
			mapping := &api.BankCode{Code: code, SettlementAccount: payment.NormalizeAccountID(body.SettlementAccount), Position: position}
			return s.writeMapping(ctx, writer, result, mapping)
		},
	})
}

// writeMapping responds to the result of the instruction that has asked for mapping.
func (s *Server) writeMapping(ctx context.Context, writer http.ResponseWriter, result payment.Result, mapping *api.BankCode) error {
	if message, isConflict := mappingFailures[result.Reason]; isConflict {
		return newError(http.StatusConflict, result.Reason.String(), message)
	}
	if result.Reason != payment.ReasonNone {
		return errUnknownSettlementAccount
	}
	s.Sealer.InvalidateOwners(mapping.Sequence)
	// If a vote has moved the code, a gateway that has not polled yet encrypts for the previous owner.
	_ = wait.Sleep(ctx, envelope.PropagationTime) // The mapping is in force also if the request's timeout is shorter.
	writeBody(writer, http.StatusOK, mapping)
	return nil
}
