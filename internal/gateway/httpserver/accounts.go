package httpserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// openFailures explains the reasons for which the ledger does not open an account.
var openFailures = map[payment.Reason]string{
	payment.ReasonAccountExists:    "another member owns an account with this ID",
	payment.ReasonAccountClosed:    "the ID belongs to a closed account",
	payment.ReasonAccountLimit:     "the member may open no more accounts; the motion account-quota raises its quota",
	payment.ReasonInvalidIBAN:      "the IBAN has wrong check digits",
	payment.ReasonBankCodeNotOwned: "the bank code of the IBAN is not assigned to this member",
	payment.ReasonBankCodeInUse:    "the bank code of the IBAN has a settlement account, so the IBAN needs no opening",
}

func newOpeningError(reason payment.Reason) error {
	return newError(http.StatusConflict, reason.String(), openFailures[reason])
}

// openAccount also reads the balance, which tells a retry from a conflict with another member.
func (s *Server) openAccount(ctx context.Context, x *exchange) error {
	var body api.AccountRequest
	if err := decodeBody(x.body, &body); err != nil {
		return err
	}
	open, openError := payment.AppendOpenAccount(nil, body.Account)
	read, readError := payment.AppendReadBalance(nil, body.Account)
	if err := cmp.Or(openError, readError); err != nil {
		return newInvalidError(err)
	}
	term, err := s.waitForTerm(ctx, x)
	if err != nil {
		return err
	}
	if err := s.refuseCustomer(ctx, body.Account, newOpeningError(payment.ReasonBankCodeInUse)); err != nil {
		return err
	}
	outcomes, err := term.Submit(ctx, dispatch.NewRows(open, read), &x.attempt)
	if err != nil {
		return err
	}
	opened, openError := payment.DecodeResult(outcomes[0].Record.Result)
	balance, readError := payment.DecodeResult(outcomes[1].Record.Result)
	if err := errors.Join(openError, readError); err != nil {
		return err
	}
	status := http.StatusCreated
	if opened.Reason != payment.ReasonNone {
		status = http.StatusOK
		if reason := explainRefusedOpening(opened.Reason, &balance); reason != payment.ReasonNone {
			return newOpeningError(reason)
		}
	}
	writeBody(x.writer, status, s.describeAccount(x, body.Account, balance, outcomes[1].Record))
	return nil
}

// explainRefusedOpening takes the reason of an opening and a later read of that account. It returns ReasonNone if the member
// already owns the account.
func explainRefusedOpening(reason payment.Reason, balance *payment.Result) payment.Reason {
	switch {
	case balance.AccountStatus == payment.AccountClosed:
		return payment.ReasonAccountClosed
	case balance.Reason == payment.ReasonNone:
		return payment.ReasonNone
	}
	return reason
}

// getAccount orders a read, which therefore follows every payment that was saved before the request.
func (s *Server) getAccount(ctx context.Context, x *exchange) error {
	accountID := getPathValue(x.request, "account")
	if err := waitForRateLimit(ctx, s.ReadLimit); err != nil {
		return err
	}
	record, err := s.readBalance(ctx, x, accountID)
	if err != nil {
		return err
	}
	account, err := s.decodeAccount(x, accountID, record)
	if err == nil {
		writeBody(x.writer, http.StatusOK, account)
	}
	return err
}

func (s *Server) setAccountStatus(ctx context.Context, x *exchange) error {
	var body api.AccountStatusRequest
	if err := decodeBody(x.body, &body); err != nil {
		return err
	}
	accountID := getPathValue(x.request, "account")
	status, statusError := payment.ParseAccountStatus(body.Status)
	if statusError != nil {
		return newInvalidError(statusError)
	}
	stated, err := parseChangeSequence(x.request)
	if err != nil {
		return err
	}
	read, err := s.readBalance(ctx, x, accountID)
	if err != nil {
		return err
	}
	account, err := s.decodeAccount(x, accountID, read)
	if err != nil {
		return err
	}
	sequence, err := stated.resolveSequence(uint64(read.Sequence))
	if err != nil {
		return err
	}
	if stated.isRequested() {
		account.StatusSequence = sequence
		writeBody(x.writer, http.StatusAccepted, account)
		return nil
	}
	instruction, _ := payment.AppendSequencedStatus(nil, accountID, status, sequence) // accountID and status are valid.
	outcome, err := x.route.Term.ChangeStatus(ctx, instruction, &x.attempt)
	if err != nil {
		return err
	}
	account, err = s.decodeAccount(x, accountID, outcome.Record)
	switch {
	case err != nil:
		return err
	case account.Status != body.Status:
		return newError(http.StatusConflict, api.CodeStatusSuperseded, fmt.Sprintf("a change that began no earlier has executed, and the status is %s", account.Status))
	}
	writeBody(x.writer, http.StatusOK, account)
	return nil
}

// decodeAccount returns the answer for the result of an instruction that read or changed an account.
func (s *Server) decodeAccount(x *exchange, accountID string, record *outgoingindex.Record) (*api.Account, error) {
	result, err := payment.DecodeResult(record.Result)
	switch {
	case err != nil:
		return nil, err
	case result.Reason == payment.ReasonAccountClosed:
		return nil, newError(http.StatusConflict, result.Reason.String(), "the account is closed, which is final")
	case result.Reason == payment.ReasonAccountNotEmpty:
		return nil, newError(http.StatusConflict, result.Reason.String(), "the account has a balance, expected zero")
	case result.Reason == payment.ReasonNotAuthorized && x.hasScope(access.ScopeReadAll):
		return nil, newError(http.StatusForbidden, result.Reason.String(), "another member owns this account")
	case result.Reason == payment.ReasonAmbiguousAccount && x.hasScope(access.ScopeReadAll):
		return nil, newError(http.StatusConflict, result.Reason.String(), "several accounts are spellings of this IBAN; name yours exactly as it was opened")
	case result.Reason != payment.ReasonNone:
		return nil, errUnknownAccount
	}
	return s.describeAccount(x, accountID, result, record), nil
}

func (s *Server) readBalance(ctx context.Context, x *exchange, accountID string) (*outgoingindex.Record, error) {
	read, err := payment.AppendReadBalance(nil, accountID)
	if err != nil {
		return nil, newInvalidError(err)
	}
	term, err := s.waitForTerm(ctx, x)
	if err != nil {
		return nil, err
	}
	if err := s.refuseCustomer(ctx, accountID, errUnknownAccount); err != nil {
		return nil, err
	}
	outcomes, err := term.Read(ctx, &x.attempt, read)
	if err != nil {
		return nil, err
	}
	return outcomes[0].Record, nil
}

// describeAccount includes the balance only if the caller may read balances.
func (s *Server) describeAccount(x *exchange, accountID string, result payment.Result, record *outgoingindex.Record) *api.Account {
	account := &api.Account{
		Account: payment.NormalizeAccountID(accountID), Currency: s.Currency.Code,
		Status: result.AccountStatus.String(), Position: api.Position{Sequence: record.Sequence, Index: record.Index},
	}
	if x.hasScope(access.ScopeReadOwn) {
		account.Balance = s.Currency.FormatAmount(result.Balance)
		if result.ReservedAmount != 0 {
			account.Reserved = s.Currency.FormatAmount(result.ReservedAmount)
		}
	}
	return account
}
