package api

import (
	"fmt"
	"net/http"

	"mirova.example/viewsync/payment"
)

// StatusChange is the body for all attempts of one status change. A Request takes a pointer.
type StatusChange struct {
	AccountStatusRequest
	// sequence is 0 until a gateway has issued one.
	sequence uint64
}

// NewStatusChange returns the request that blocks, unblocks or closes an account.
func NewStatusChange(accountID string, status payment.AccountStatus, account *Account) *Request {
	change := &StatusChange{AccountStatusRequest: AccountStatusRequest{Status: status.String()}}
	request := &Request{Method: http.MethodPut, Path: GetAccountStatusPath(accountID), Body: change, Result: account}
	request.MatchResult = func() error {
		if account.Status != change.Status {
			return fmt.Errorf("the account has the status %.40q, expected %q", account.Status, change.Status)
		}
		return matchAccount(account, accountID)
	}
	return request
}
