package api

import (
	"fmt"
	"net/http"

	"mirova.example/viewsync/payment"
)

// AccountBatchesPath is the path that opens many accounts.
const AccountBatchesPath = "/v1/account-batches"

// MaxBatchAccounts is the number of accounts in the largest AccountBatch.
const MaxBatchAccounts = 10_000

// The values of Opening.Status.
const (
	OpeningOpened   = "opened"
	OpeningExisting = "existing"
	OpeningRefused  = "refused"
)

// AccountBatch lists the IDs of accounts to open.
type AccountBatch struct {
	Accounts AccountList `json:"accounts"`
}

// Opening is the outcome for one account of an AccountBatch.
type Opening struct {
	// Account is the normalized ID.
	Account string `json:"account"`
	Status  string `json:"status"`
	// Reason accompanies OpeningRefused.
	Reason string `json:"reason,omitzero"`
}

// AccountBatchOutcome has one element for each account of the batch, in order.
type AccountBatchOutcome struct {
	Outcomes []Opening `json:"outcomes"`
}

// NewAccountBatchRequest returns the request that opens at most MaxBatchAccounts accounts.
func NewAccountBatchRequest(accountIDs []string, outcome *AccountBatchOutcome) *Request {
	request := &Request{Method: http.MethodPost, Path: AccountBatchesPath, Body: AccountBatch{Accounts: accountIDs}, Result: outcome}
	request.MatchResult = func() error {
		if len(outcome.Outcomes) != len(accountIDs) {
			return fmt.Errorf("it has %d outcomes, expected %d", len(outcome.Outcomes), len(accountIDs))
		}
		for index, opening := range outcome.Outcomes {
			hasStatus := opening.Status == OpeningOpened || opening.Status == OpeningExisting || opening.Status == OpeningRefused
			if expected := payment.NormalizeAccountID(accountIDs[index]); opening.Account != expected || !hasStatus {
				return fmt.Errorf("outcome %d is %.40q for the account %.40q, expected one for %q", index, opening.Status, opening.Account, expected)
			}
		}
		return nil
	}
	return request
}
