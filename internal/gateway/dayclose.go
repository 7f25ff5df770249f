package gateway

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// closePollInterval bounds the time until a gateway learns of a new close time.
	closePollInterval = 5 * time.Second
	// closeStagger separates the members' attempts, so that the first usually makes the others unnecessary.
	closeStagger = 200 * time.Millisecond
)

// closeIdleDays orders a read whenever a day is overdue, because the ledger closes it only at its next request.
func (g *Gateway) closeIdleDays(ctx context.Context) {
	for delay := closePollInterval; wait.Sleep(ctx, delay) == nil; {
		delay = min(g.closeOverdueDay(ctx), closePollInterval)
	}
}

// closeOverdueDay returns the time until the next attempt. A failure needs no report: the gateway's
// other problems name its cause, and any member's request closes the day.
func (g *Gateway) closeOverdueDay(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, closePollInterval)
	defer cancel()
	answer, _, queryError := g.reader.QueryApplication(ctx, payment.AppendQueryDay(nil, payment.CurrentDay))
	day, err := payment.DecodeDay(answer)
	if queryError != nil || err != nil || day.Date == 0 {
		return closePollInterval
	}
	stagger := time.Duration(1+g.member) * closeStagger
	overdue := time.Since(time.Unix(0, day.CloseTime))
	if overdue < stagger {
		return stagger - max(overdue, -closePollInterval)
	}
	if reply, err := g.client.Submit(ctx, payment.AppendReadDay(nil, payment.CurrentDay)); err == nil {
		g.reader.RaiseMinimumSequence(protocol.Sequence(reply.Sequence))
	}
	return overdue
}
