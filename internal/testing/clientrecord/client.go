package clientrecord

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"mirova.example/viewsync/payment"
)

// Member 0 owns both accounts, so that it can return its own payments.
var (
	debtorAccount   = getMemberAccount(0)
	creditorAccount = getMemberAccount(1)
)

func getMemberAccount(index int) payment.Account {
	return payment.GenerateAccount(index*replicaCount, replicaCount)
}

// ClientKind is one documented way to use the API.
type ClientKind struct {
	name string
	// workloads are the scripts from which the client draws during the fault phase.
	workloads []workload
	// payOnce makes one attempt at a payment, and returns the zero Outcome if that gets none.
	payOnce func(*client, context.Context, Payment) Outcome
	// sendsFence and followsRedirects apply to the requests of client.sendRequest.
	sendsFence, followsRedirects bool
	// canReuseID means that the client can pay under an ID for which a lookup has returned 404.
	canReuseID bool
	// usesKeepAlive is set by WithKeepAlive.
	usesKeepAlive bool
}

// workload sends a few related requests. It asserts nothing, because Check evaluates the record.
type workload func(*client, context.Context)

// client is one sequential caller behind a proxy of its own.
type client struct {
	*environment
	kind   ClientKind
	name   string
	proxy  *proxy
	random *rand.Rand
	// account is changed by no other client.
	account      string
	fencingToken string
	streamCursor string
	nameCount    int
	// workloadCount counts the completed workloads.
	workloadCount int
	// nextDuplicate is the next result of swapDuplicate, or the zero value before its first call.
	nextDuplicate Payment
	// programError is the result of the latest client program. A fault can cause it, so it only explains a later failure.
	programError error
	// err holds the errors that no fault can cause.
	err error
}

// addError fails the run unless err is nil.
func (c *client) addError(err error) { c.err = errors.Join(c.err, err) }

func newClient(kind ClientKind, index int, proxy *proxy, random *rand.Rand) *client {
	return &client{
		environment: proxy.environment, kind: kind, name: fmt.Sprint(kind.name, index), proxy: proxy, random: random,
		account: getMemberAccount(2 + index).ID, fencingToken: initialFencingToken,
	}
}

// run draws workloads until the fault phase ends, and then requires a settled payment through each gateway.
// The workload at firstIndex runs first and to its end, so that a slow machine still covers every workload.
func (c *client) run(ctx context.Context, firstIndex int) error {
	firstContext, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	runFirstWorkload := c.kind.workloads[firstIndex%len(c.kind.workloads)]
	runFirstWorkload(c, firstContext)
	for c.workloadCount = 1; c.faultPhase.Err() == nil; c.workloadCount++ {
		runWorkload := drawElement(c.random, c.kind.workloads)
		runWorkload(c, c.faultPhase)
		sleepFor(c.faultPhase, drawDuration(c.random, retryDelay))
	}
	for index, gateway := range c.deployment.gateways {
		c.proxy.setGateway(index)
		if err := c.requireSettlement(ctx); err != nil {
			return fmt.Errorf("client %s cannot pay at %v without faults: %w", c.name, gateway, errors.Join(err, c.programError))
		}
	}
	return c.err
}

func (c *client) requireSettlement(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	c.beginOperation()
	row := c.newPayment("")
	if c.kind.canReuseID {
		c.lookUpPayment(ctx, row)
	}
	return retryUntilSuccess(ctx, func() error {
		outcome := c.kind.payOnce(c, ctx, row)
		if outcome.Status != statusSettled {
			return fmt.Errorf("payment %s has the outcome %+v, expected the status %s", row.ID, outcome, statusSettled)
		}
		return nil
	})
}

// newName returns a name that is unique in the run.
func (c *client) newName() string {
	c.nameCount++
	return fmt.Sprint(c.name, "-", c.nameCount)
}

// beginOperation sets Exchange.Operation for the client's next requests.
func (c *client) beginOperation() string {
	operation := c.newName()
	c.proxy.setOperation(operation)
	return operation
}

// newPayment returns a payment with a new ID. It is undated if date is empty.
func (c *client) newPayment(date string) Payment {
	name := c.newName()
	row := Payment{
		ID: name, Reference: name, Date: date, Debtor: debtorAccount.ID, Creditor: creditorAccount.ID,
		Amount: fmt.Sprintf("0.%02d", 1+c.random.IntN(99)),
	}
	if c.random.IntN(2) == 0 {
		row.UETR = fmt.Sprintf("%08x-0000-4000-8000-%012x", c.random.Uint32(), c.random.Uint64N(1<<48))
	}
	return row
}

// drawPayment returns a new payment that may be undated, about to expire, early, or above the debtor's balance.
func (c *client) drawPayment() Payment {
	dates := []string{"", "", "", c.getDate(0), c.getDate(0), c.getDate(0), c.getDate(-windowDays), c.getDate(1), c.getDate(1)}
	row := c.newPayment(drawElement(c.random, dates))
	if c.random.IntN(20) == 0 {
		row.Amount = "900000000.00"
	}
	return row
}
