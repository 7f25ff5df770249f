package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// maxAccountBatchSize bounds the memory of a decoded list of empty IDs. The largest batch fits with every character escaped.
const maxAccountBatchSize = 4 << 20

// openAccountBatch reads only the accounts that it could not open, so a first load orders one instruction for each.
func (s *Server) openAccountBatch(ctx context.Context, x *exchange) error {
	accountIDs, err := decodeAccountBatch(x.body)
	if err != nil {
		return err
	}
	opened, err := s.executeForAccounts(ctx, x, accountIDs, payment.AppendOpenAccount)
	if err != nil {
		return err
	}
	var refusedIDs []string
	for index, result := range opened {
		if result.Reason != payment.ReasonNone {
			refusedIDs = append(refusedIDs, accountIDs[index])
		}
	}
	balances, err := s.executeForAccounts(ctx, x, refusedIDs, payment.AppendReadBalance)
	if err != nil {
		return dispatch.MarkUnknown(err)
	}
	outcomes := make([]api.Opening, len(accountIDs))
	for index, accountID := range accountIDs {
		outcome := &outcomes[index]
		*outcome = api.Opening{Account: payment.NormalizeAccountID(accountID), Status: api.OpeningOpened}
		if opened[index].Reason == payment.ReasonNone {
			continue
		}
		outcome.Status = api.OpeningExisting
		if reason := explainRefusedOpening(opened[index].Reason, &balances[0]); reason != payment.ReasonNone {
			outcome.Status = api.OpeningRefused
			outcome.Reason = reason.String()
		}
		balances = balances[1:]
	}
	writeBody(x.writer, http.StatusOK, &api.AccountBatchOutcome{Outcomes: outcomes})
	return nil
}

func decodeAccountBatch(body []byte) (accountIDs []string, _ error) {
	tooLarge := newError(http.StatusRequestEntityTooLarge, api.CodeTooLarge,
		fmt.Sprintf("the batch has more than %d accounts or %d bytes", api.MaxBatchAccounts, maxAccountBatchSize))
	if len(body) > maxAccountBatchSize {
		return nil, tooLarge
	}
	var batch api.AccountBatch
	if err := decodeBody(body, &batch); err != nil {
		return nil, err
	}
	switch {
	case len(batch.Accounts) == 0:
		return nil, newInvalidError(errors.New("accounts is empty"))
	case len(batch.Accounts) > api.MaxBatchAccounts:
		return nil, tooLarge
	}
	return batch.Accounts, nil
}

// executeForAccounts orders one instruction for each of accountIDs, and returns their results. It orders none if an ID is invalid.
// An IBAN behind a settlement account is not ordered, and gets payment.ReasonBankCodeInUse.
func (s *Server) executeForAccounts(
	ctx context.Context, x *exchange, accountIDs []string, appendInstruction func(buffer []byte, accountID string) ([]byte, error),
) (results []payment.Result, err error) {
	if len(accountIDs) == 0 {
		return nil, nil
	}
	instructions := make([][]byte, len(accountIDs))
	for index, accountID := range accountIDs {
		if instructions[index], err = appendInstruction(nil, accountID); err != nil {
			return nil, newInvalidError(fmt.Errorf("accounts[%d]: %w", index, err))
		}
	}
	term, err := s.waitForTerm(ctx, x)
	if err != nil {
		return nil, err
	}
	isCustomer, err := s.Sealer.FindCustomers(ctx, accountIDs...)
	if err != nil {
		return nil, err
	}
	for index := range instructions {
		if isCustomer[index] {
			instructions[index] = payment.AppendReadVersion(nil) // It keeps the indexes of the outcomes.
		}
	}
	// An opening needs no fence: a repeated one changes nothing.
	outcomes, err := term.Submit(ctx, dispatch.NewRows(instructions...), &dispatch.Attempt{TokenName: x.attempt.TokenName, CheckCaller: x.attempt.CheckCaller})
	if err != nil {
		return nil, err
	}
	results = make([]payment.Result, len(outcomes))
	for index := range outcomes {
		if results[index], err = payment.DecodeResult(outcomes[index].Record.Result); err != nil {
			return nil, dispatch.MarkUnknown(err)
		}
		if isCustomer[index] {
			results[index] = payment.Result{Reason: payment.ReasonBankCodeInUse}
		}
	}
	return results, nil
}
