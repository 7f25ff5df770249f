package paymentclient

import (
	"context"

	"mirova.example/viewsync/internal/payments/api"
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
