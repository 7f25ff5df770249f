package clientrecord

import (
	"context"
	"fmt"
	"net/http"
)

var httpWorkloads = []workload{
	(*client).payOrLookUp,
	(*client).payOrLookUp,
	(*client).payOrCancel,
	(*client).payOrCancel,
	(*client).reuseIdentifier,
	(*client).returnBeforeOriginal,
	(*client).fundAccount,
	(*client).payBatch,
	(*client).changeAccountStatus,
}

func (c *client) sendPayment(ctx context.Context, row Payment, maxAttemptCount int) *apiResponse {
	c.beginOperation()
	path := "/v1/payments"
	if row.Purpose == purposeFunding || row.Purpose == purposeDefunding {
		path = "/v1/liquidity"
	}
	return c.sendRequest(ctx, newRequest(http.MethodPost, path, row), maxAttemptCount)
}

func (c *client) postPayment(ctx context.Context, row Payment) Outcome {
	return c.sendPayment(ctx, row, 1).body.Outcome
}

// lookUpPayment uses a random one of the documented URLs.
func (c *client) lookUpPayment(ctx context.Context, row Payment) *apiResponse {
	request := newRequest(http.MethodGet, "/v1/payments", nil)
	form := c.random.IntN(3)
	switch {
	case form == 0 && row.UETR != "":
		request.query.Set("uetr", row.UETR)
	case form == 1:
		request.query.Set("id", row.ID)
	default:
		request.path += "/" + row.ID
	}
	return c.sendRequest(ctx, request, unlimitedAttempts)
}

// payOrLookUp gives up early, and looks the payment up. After a 404 it either abandons the ID or submits it again.
func (c *client) payOrLookUp(ctx context.Context) {
	row := c.drawPayment()
	for range 1 + c.random.IntN(3) {
		c.sendPayment(ctx, row, 1+c.random.IntN(2))
		response := c.lookUpPayment(ctx, row)
		if response.status != http.StatusNotFound {
			return
		}
	}
}

// payOrCancel gives up early, polls once, and cancels until it gets an outcome.
func (c *client) payOrCancel(ctx context.Context) {
	row := c.drawPayment()
	c.sendPayment(ctx, row, 1+c.random.IntN(2))
	poll := newRequest(http.MethodGet, "/v1/payments/"+row.ID, nil)
	poll.query.Set("fence", "false")
	c.sendRequest(ctx, poll, 1)
	c.cancelPayment(ctx, row)
}

// cancelPayment sometimes submits or looks up the payment afterwards, which must give the outcome of the cancellation.
func (c *client) cancelPayment(ctx context.Context, row Payment) {
	// The limit ends the attempts in a run whose gateways all lack the route.
	const maxAttemptCount = 10
	path := drawElement(c.random, []string{"/v1/payments/" + row.ID + "/cancellation", "/v1/cancellations"})
	c.sendRequest(ctx, newRequest(http.MethodPost, path, row), maxAttemptCount)
	switch c.random.IntN(3) {
	case 0:
		c.sendPayment(ctx, row, 1)
	case 1:
		c.lookUpPayment(ctx, row)
	}
}

// newDuplicate pays a dated payment, and returns an undated one with its ID or UETR. The result is refused as
// duplicate_id until the first payment leaves the duplicate window.
func (c *client) newDuplicate(ctx context.Context) Payment {
	holder := c.newPayment(c.getDate(0))
	c.sendPayment(ctx, holder, unlimitedAttempts)
	duplicate := c.newPayment("")
	if holder.UETR != "" {
		duplicate.UETR = holder.UETR
	} else {
		duplicate.ID = holder.ID
	}
	return duplicate
}

func (c *client) reuseIdentifier(ctx context.Context) {
	c.sendRefusedPayment(ctx, c.swapDuplicate(ctx))
}

// swapDuplicate returns an earlier result of newDuplicate, whose holder is thus closer to its expiry.
func (c *client) swapDuplicate(ctx context.Context) Payment {
	earlier := c.nextDuplicate
	if earlier.ID == "" {
		earlier = c.newDuplicate(ctx)
	}
	c.nextDuplicate = c.newDuplicate(ctx)
	return earlier
}

// sendRefusedPayment sends row twice, and sometimes cancels it. The second submission has the older fencing token,
// like that of a client that keeps a token for each gateway.
func (c *client) sendRefusedPayment(ctx context.Context, row Payment) {
	olderToken := c.fencingToken
	c.sendPayment(ctx, row, 3)
	c.fencingToken = olderToken
	c.sendPayment(ctx, row, 3)
	if c.random.IntN(3) == 0 {
		c.cancelPayment(ctx, row)
	}
}

func (c *client) newReturn(original Payment) Payment {
	name := c.newName()
	return Payment{ID: name, Reference: name, Amount: original.Amount, Purpose: purposeReturn, ReturnReason: "AC04", Original: Original{ID: original.ID}}
}

// returnBeforeOriginal sends a return that is refused as unknown_original, and then pays the original.
func (c *client) returnBeforeOriginal(ctx context.Context) {
	original := c.newPayment("")
	reversal := c.newReturn(original)
	c.sendRefusedPayment(ctx, reversal)
	c.sendPayment(ctx, original, unlimitedAttempts)
	if c.random.IntN(2) == 0 {
		c.sendPayment(ctx, reversal, 1)
		c.cancelPayment(ctx, reversal)
	}
}

// fundAccount sends a funding, which is refused as not_authorized while another member is the settlement agent.
func (c *client) fundAccount(ctx context.Context) {
	funding := c.newPayment(drawElement(c.random, []string{"", c.getDate(0)}))
	funding.Purpose = purposeFunding
	funding.Debtor = ""
	c.sendRefusedPayment(ctx, funding)
}

// payBatch sends rows whose refusals can cease to hold between its attempts, and looks rows up meanwhile.
func (c *client) payBatch(ctx context.Context) {
	var rows []Payment
	for range 2 + c.random.IntN(5) {
		rows = append(rows, c.drawPayment())
	}
	lastIndex := len(rows) - 1
	switch c.random.IntN(4) {
	case 0:
		rows[c.random.IntN(lastIndex)] = c.swapDuplicate(ctx)
	case 1:
		rows[c.random.IntN(lastIndex)] = c.newReturn(rows[lastIndex])
	}
	c.beginOperation()
	request := newRequest(http.MethodPost, "/v1/payment-batches", map[string]any{"payments": rows})
	if c.kind.sendsFence {
		request.header.Set(batchSequenceHeader, "0")
	}
	for ctx.Err() == nil {
		response := c.sendRequest(ctx, request, 1)
		if !response.isRetryable() {
			return
		}
		if c.random.IntN(3) == 0 {
			c.lookUpPayment(ctx, drawElement(c.random, rows))
		}
		sleepFor(ctx, drawDuration(c.random, dayLength/3))
	}
}

// changeAccountStatus makes a few changes, of which it abandons some, and reads the status around each.
func (c *client) changeAccountStatus(ctx context.Context) {
	read := newRequest(http.MethodGet, "/v1/accounts/"+c.account, nil)
	c.sendRequest(ctx, read, 1)
	for range 3 {
		c.beginOperation()
		status := drawElement(c.random, []string{"open", "blocked", "debits_blocked", "credits_blocked"})
		change := newRequest(http.MethodPut, read.path+"/status", map[string]string{"status": status})
		if c.kind.sendsFence && c.random.IntN(2) == 0 {
			change.header.Set(statusSequenceHeader, "0")
			response := c.sendRequest(ctx, change, unlimitedAttempts)
			change.header.Set(statusSequenceHeader, fmt.Sprint(response.body.StatusSequence))
		}
		response := c.sendRequest(ctx, change, 2)
		if response.status == http.StatusPreconditionFailed {
			// A status change is never redirected, so every client must copy the token.
			change.header.Set(fenceHeader, response.header.Get(fenceHeader))
			c.sendRequest(ctx, change, 2)
		}
		sleepFor(ctx, drawDuration(c.random, retryDelay))
		c.sendRequest(ctx, read, 1)
	}
}
