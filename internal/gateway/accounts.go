package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// openFailures explains the reasons for which the ledger does not open an account.
var openFailures = map[payment.Reason]string{
	payment.ReasonAccountExists:    "another member owns an account with this ID",
	payment.ReasonAccountLimit:     "the member may open no more accounts; the motion account-quota raises its quota",
	payment.ReasonInvalidIBAN:      "the IBAN has wrong check digits",
	payment.ReasonBankCodeNotOwned: "the bank code of the IBAN is not assigned to this member",
}

// openAccount also reads the balance, which tells a retry from a conflict with another member.
func (s *server) openAccount(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	var body api.AccountRequest
	if err := readBody(writer, request, maxBodySize, &body); err != nil {
		return err
	}
	open, openError := payment.AppendOpenAccount(nil, body.Account)
	read, readError := payment.AppendReadBalance(nil, body.Account)
	if err := cmp.Or(openError, readError); err != nil {
		return newInvalidError(err)
	}
	outcomes, err := s.executeInstructions(ctx, [][]byte{open, read})
	if err != nil {
		return err
	}
	opened, openError := payment.DecodeResult(outcomes[0].Record.Result)
	balance, readError := payment.DecodeResult(outcomes[1].Record.Result)
	switch err := errors.Join(openError, readError); {
	case err != nil:
		return err
	case opened.Reason == payment.ReasonNone:
		writeBody(writer, http.StatusCreated, s.describeAccount(ctx, body.Account, balance, outcomes[1].Record))
	case balance.AccountStatus == payment.AccountClosed:
		return newError(http.StatusConflict, payment.ReasonAccountClosed.String(), "the ID belongs to a closed account")
	case balance.Reason == payment.ReasonNone:
		writeBody(writer, http.StatusOK, s.describeAccount(ctx, body.Account, balance, outcomes[1].Record))
	default:
		return newError(http.StatusConflict, opened.Reason.String(), openFailures[opened.Reason])
	}
	return nil
}

func (s *server) getAccount(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	accountID := getPathValue(request, "account")
	record, err := s.readBalance(ctx, accountID)
	if err != nil {
		return err
	}
	account, err := s.decodeAccount(ctx, accountID, record)
	if err == nil {
		writeBody(writer, http.StatusOK, account)
	}
	return err
}

func (s *server) setAccountStatus(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	var body api.AccountStatusRequest
	if err := readBody(writer, request, maxBodySize, &body); err != nil {
		return err
	}
	accountID := getPathValue(request, "account")
	status, statusError := payment.ParseAccountStatus(body.Status)
	instruction, accountError := payment.AppendSetStatus(nil, accountID, status)
	sequence, hasSequence, sequenceError := parseStatusSequence(request)
	if err := cmp.Or(statusError, accountError, sequenceError); err != nil {
		return newInvalidError(err)
	}
	read, _ := payment.AppendReadBalance(nil, accountID) // accountID is valid.
	reads, err := s.submitter.Submit(ctx, [][]byte{read, payment.AppendReadVersion(nil)})
	if err != nil {
		return err
	}
	switch current := uint64(reads[0].Record.Sequence); {
	case !hasSequence:
		sequence = current
	case sequence > current:
		return newInvalidError(fmt.Errorf("header %s is %d, expected at most %d", api.StatusSequenceHeader, sequence, current))
	case sequence == 0:
		account, err := s.decodeAccount(ctx, accountID, reads[0].Record)
		if err == nil {
			account.StatusSequence = current
			writeBody(writer, http.StatusAccepted, account)
		}
		return err
	}
	record := reads[0].Record
	isRepeat, err := s.hasUnsequencedAttempt(ctx, instruction, protocol.Sequence(sequence), api.Position{Sequence: record.Sequence, Index: record.Index})
	if err != nil {
		return err
	}
	if version, err := payment.DecodeResult(reads[1].Record.Result); err != nil {
		return err
	} else if version.Reason == payment.ReasonNone {
		instruction, _ = payment.AppendSequencedStatus(nil, accountID, status, sequence) // accountID and status are valid.
	}
	if !isRepeat {
		outcomes, err := s.executeInstructions(ctx, [][]byte{instruction})
		if err != nil {
			return err
		}
		record = outcomes[0].Record
	}
	account, err := s.decodeAccount(ctx, accountID, record)
	switch {
	case err != nil:
		return err
	case account.Status != body.Status:
		return newError(http.StatusConflict, api.CodeStatusSuperseded, fmt.Sprintf("a change that began no earlier has executed, and the status is %s", account.Status))
	}
	writeBody(writer, http.StatusOK, account)
	return nil
}

func parseStatusSequence(request *http.Request) (sequence uint64, isPresent bool, err error) {
	text := request.Header.Get(api.StatusSequenceHeader)
	if sequence, err = strconv.ParseUint(cmp.Or(text, "0"), 10, 64); err != nil {
		return 0, false, fmt.Errorf("header %s is %.40q, expected a block number", api.StatusSequenceHeader, text)
	}
	return sequence, text != "", nil
}

// decodeAccount returns the answer for the result of an instruction that read or changed an account.
func (s *server) decodeAccount(ctx context.Context, accountID string, record *outgoingindex.Record) (*api.Account, error) {
	result, err := payment.DecodeResult(record.Result)
	switch {
	case err != nil:
		return nil, err
	case result.Reason == payment.ReasonAccountClosed:
		return nil, newError(http.StatusConflict, result.Reason.String(), "the account is closed, which is final")
	case result.Reason == payment.ReasonAccountNotEmpty:
		return nil, newError(http.StatusConflict, result.Reason.String(), "the account has a balance, expected zero")
	case result.Reason == payment.ReasonNotAuthorized && canReadAll(ctx):
		return nil, newError(http.StatusForbidden, result.Reason.String(), "another member owns this account")
	case result.Reason == payment.ReasonAmbiguousAccount && canReadAll(ctx):
		return nil, newError(http.StatusConflict, result.Reason.String(), "several accounts are spellings of this IBAN; name yours exactly as it was opened")
	case result.Reason != payment.ReasonNone:
		return nil, newError(http.StatusNotFound, payment.ReasonUnknownAccount.String(), "the member has no account with exactly this ID")
	}
	return s.describeAccount(ctx, accountID, result, record), nil
}

// readBalance orders a read, which therefore follows every payment that was saved before the call.
func (s *server) readBalance(ctx context.Context, accountID string) (*outgoingindex.Record, error) {
	read, err := payment.AppendReadBalance(nil, accountID)
	if err != nil {
		return nil, newInvalidError(err)
	}
	if err := waitForRateLimit(ctx, s.readLimit); err != nil {
		return nil, err
	}
	outcomes, err := s.submitter.Submit(ctx, [][]byte{read})
	if err != nil {
		return nil, err
	}
	return outcomes[0].Record, nil
}

// describeAccount includes the balance only if the caller may read balances.
func (s *server) describeAccount(ctx context.Context, accountID string, result payment.Result, record *outgoingindex.Record) *api.Account {
	account := &api.Account{
		Account: payment.NormalizeAccountID(accountID), Currency: s.currency.Code,
		Status: result.AccountStatus.String(), Position: api.Position{Sequence: record.Sequence, Index: record.Index},
	}
	if getCaller(ctx).HasScope(access.ScopeReadOwn) {
		account.Balance = s.currency.FormatAmount(result.Balance)
	}
	return account
}
