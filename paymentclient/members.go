package paymentclient

import (
	"context"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// Member is a member's number, name and bank codes.
type Member = api.Member

// ListMembers returns every member of the cluster, past and present, in order.
func (c *Client) ListMembers(ctx context.Context) ([]Member, error) {
	var listed api.Members
	if err := c.sendRequest(ctx, api.NewMembersRequest(&listed)); err != nil {
		return nil, err
	}
	return listed.Members, nil
}

// SetSettlementAccount makes the payments from and to every IBAN under bankCode, such as DE37040044, settle on an account of
// the member. It takes about two seconds, in which the other gateways learn of it. It is safe to repeat.
func (c *Client) SetSettlementAccount(ctx context.Context, bankCode, accountID string) error {
	if _, err := payment.AppendSetSettlementAccount(nil, bankCode, accountID); err != nil {
		return err
	}
	return c.sendRequest(ctx, api.NewSettlementAccountChange(bankCode, accountID, &api.BankCode{}))
}
