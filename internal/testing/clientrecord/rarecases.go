package clientrecord

import (
	"context"
	"net/http"
	"slices"
)

// rareCaseWorkloads each give one promise a case, whatever the proxy draws. The other workloads give up after a few attempts,
// and a slow machine runs too few of them.
var rareCaseWorkloads = []workload{
	(*client).openAccount,
	(*client).payOrderedBatch,
	(*client).deliverCopyAfterAbsence,
	(*client).deliverCopyAfterRefusal,
}

// ListRareCaseClients returns one client for each of the promises opened-once, batch-order, final-404 and final-409.
func ListRareCaseClients() []ClientKind {
	kind := FenceClient
	kind.name = "rare"
	kind.workloads = rareCaseWorkloads
	return slices.Repeat([]ClientKind{kind}, len(rareCaseWorkloads))
}

func (c *client) openAccount(ctx context.Context) {
	account := c.newName()
	c.sendRequest(ctx, newRequest(http.MethodPost, "/v1/accounts", map[string]string{"account": account}), unlimitedAttempts)
	c.sendRequest(ctx, newRequest(http.MethodGet, "/v1/accounts/"+account, nil), unlimitedAttempts)
}

func newBatchRequest(rows ...Payment) *apiRequest {
	request := newRequest(http.MethodPost, "/v1/payment-batches", map[string]any{"payments": rows})
	request.header.Set(batchSequenceHeader, "0")
	return request
}

func (c *client) payOrderedBatch(ctx context.Context) {
	c.beginOperation()
	c.sendRequest(ctx, newBatchRequest(c.newPayment(""), c.newPayment("")), unlimitedAttempts)
}

func (c *client) deliverCopyAfterAbsence(ctx context.Context) {
	row := c.newPayment("")
	c.holdPaymentDuring(ctx, row, func() { c.lookUpPayment(ctx, row) })
}

// deliverCopyAfterRefusal uses an undated holder of the ID, which does not expire however slow the run is.
func (c *client) deliverCopyAfterRefusal(ctx context.Context) {
	holder, duplicate := c.newPayment(""), c.newPayment("")
	duplicate.ID = holder.ID
	c.sendPayment(ctx, holder, unlimitedAttempts)
	c.holdPaymentDuring(ctx, duplicate, func() { c.sendPayment(ctx, duplicate, unlimitedAttempts) })
}

// holdPaymentDuring sends row, which the proxy delivers only after step.
func (c *client) holdPaymentDuring(ctx context.Context, row Payment, step func()) {
	release := make(chan struct{})
	defer close(release)
	c.proxy.holdNextRequest(release)
	c.sendPayment(ctx, row, 1)
	step()
}
