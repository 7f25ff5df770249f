package client

import (
	"context"

	"mirova.example/viewsync/internal/protocol"
)

// SubmitAction orders one governance request and returns its result. newAction returns the encoded action
// for the request with these numbers. It serves the commands "viewsync members" and "viewsync keys".
func (c *Client) SubmitAction(ctx context.Context, newAction func(key protocol.KeyID, session, number uint64) []byte) (Result, error) {
	s, err := c.OpenSession(ctx, SessionOptions{SubscribeToAll: true})
	if err != nil {
		return Result{}, err
	}
	defer s.Close()
	call := newPackedCall(1, protocol.AppendItem(nil, newAction(c.credentials.Load().id, s.registration.Session, 1)))
	call.state.Request.Kind = protocol.RequestGovern
	if err := s.sendCall(ctx, call, nil); err != nil {
		return Result{}, err
	}
	return call.Wait(ctx)
}
