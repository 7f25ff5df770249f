package api

import (
	"context"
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

// fetchStatusSequence sets the sequence of change, unless an earlier attempt has. It changes no account.
func (c *Client) fetchStatusSequence(ctx context.Context, request *Request, change *StatusChange, body []byte) error {
	if change.sequence != 0 {
		return nil
	}
	received, err := c.sendFenced(ctx, request, http.Header{StatusSequenceHeader: {"0"}}, body)
	if err != nil {
		return err
	}
	var account Account
	if err := received.decodeResult(&Request{Result: &account}); err != nil {
		return err
	}
	if account.StatusSequence == 0 {
		return received.newInvalidError("it has no status_sequence")
	}
	change.sequence = account.StatusSequence
	return nil
}
