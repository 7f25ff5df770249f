package bench

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

const (
	instantTimeout = 7 * time.Second
	// Of 100 payments, payees reject rejectedPercent and leave undecidedPercent without a decision.
	rejectedPercent  = 2
	undecidedPercent = 1
	// instantConnectionFactor multiplies the connections of a sender, whose calls last two commits, and a few of them instantTimeout.
	instantConnectionFactor = 4
	// The connections of one process, and those of one sender, leave the payees some of 20,000 open files.
	sharedInstantConnections, maxInstantConnections = 14_000, 8192
	// decisionInterval is the time for which a payee collects decisions for one request.
	decisionInterval = 2 * time.Millisecond
	modeResetTimeout = 5 * time.Second
)

// getPayeeVerdict returns the reason that the payee of the instant load causes. The payer's generator may be another
// process, so the verdict depends only on the payment's ID.
func getPayeeVerdict(paymentID string) payment.Reason {
	switch percentile := crc32.ChecksumIEEE([]byte(paymentID)) % 100; {
	case percentile < rejectedPercent:
		return payment.ReasonRejectedByPayee
	case percentile < rejectedPercent+undecidedPercent:
		return payment.ReasonExpired
	default:
		return payment.ReasonNone
	}
}

// makeInstant adds the fields of the instant load to a request that is due at dueTime.
func (s *paymentSource) makeInstant(transfers []payment.Transfer, expectations []expectation, dueTime time.Time) {
	for index := range transfers {
		transfer := &transfers[index]
		transfer.ExpiresAt = payment.NewDeadline(dueTime.Add(instantTimeout))
		transfer.RequiresAcceptance = true
		transfer.DebtorName, transfer.DebtorAddress = s.generateParty()
		transfer.CreditorName, transfer.CreditorAddress = s.generateParty()
		expectations[index].mayTimeOut = true
	}
}

func (s *paymentSource) generateParty() (name, address string) {
	s.text = appendName(append(appendName(s.text[:0], s.random), ' '), s.random)
	nameSize := len(s.text)
	s.text = appendAddress(s.text, s.random)
	text := string(s.text)
	return text[:nameSize], text[nameSize:]
}

func appendAddress(buffer []byte, random *rand.Rand) []byte {
	buffer = append(appendName(buffer, random), "strasse "...)
	buffer = append(strconv.AppendInt(buffer, 1+random.Int64N(200), 10), ", "...)
	buffer = append(strconv.AppendInt(buffer, 10_000+random.Int64N(90_000), 10), ' ')
	return append(appendName(buffer, random), "burg, Germany"...)
}

// instantCounts describes the outcomes of one request of the instant load.
type instantCounts struct{ reserved, undecided, timedOut int }

// addOutcome counts the outcome of the payment with paymentID. If the payee has caused it as planned, it replaces the
// result by that of a settled payment, which is what the expectation describes.
func (c *instantCounts) addOutcome(outcome *checkedOutcome, paymentID string) {
	verdict := payment.ReasonNone
	if outcome.isReserved {
		c.reserved++
		verdict = getPayeeVerdict(paymentID)
	}
	switch reason := outcome.result.Reason; {
	case reason == verdict:
		outcome.result.Reason = payment.ReasonNone
		if verdict == payment.ReasonExpired {
			c.undecided++
		}
	case isTimeout(reason):
		c.timedOut++
	case outcome.isReserved:
		outcome.isConsistent = false
	}
}

// isTimeout reports whether overload can give reason to any payment of the instant load.
func isTimeout(reason payment.Reason) bool {
	return reason == payment.ReasonExpired || reason == payment.ReasonReservationLimit
}

// payee decides on the payments of the instant load for one member.
type payee struct {
	client *paymentclient.Client
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// startPayee gives the member of directory the manual mode until Close.
func startPayee(ctx context.Context, directory string) (*payee, error) {
	opened, err := paymentclient.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := opened.SetAcceptanceMode(ctx, payment.AcceptanceManual); err != nil {
		opened.Close()
		return nil, fmt.Errorf("set the acceptance mode: %w", err)
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	p := &payee{client: opened, cancel: cancel}
	decisions := make(chan paymentclient.Decision, paymentclient.MaxDecisions)
	p.tasks.Go(func() {
		defer close(decisions)
		// The payers count each payment that a failure leaves undecided.
		_ = opened.FollowReserved(ctx, func(reserved paymentclient.ReservedPayment) error {
			if verdict := getPayeeVerdict(reserved.ID); verdict == payment.ReasonNone {
				decisions <- paymentclient.Decision{Reservation: reserved.Reservation, Accept: true}
			} else if verdict == payment.ReasonRejectedByPayee {
				decisions <- paymentclient.Decision{Reservation: reserved.Reservation, Reason: "AC04"}
			}
			return nil
		})
	})
	p.tasks.Go(func() { p.sendDecisions(ctx, decisions) })
	return p, nil
}

func (p *payee) sendDecisions(ctx context.Context, decisions <-chan paymentclient.Decision) {
	for first := range decisions {
		_ = wait.Sleep(ctx, decisionInterval) // The end of ctx also closes decisions.
		collected := []paymentclient.Decision{first}
		for len(decisions) > 0 && len(collected) < paymentclient.MaxDecisions {
			collected = append(collected, <-decisions)
		}
		p.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, instantTimeout)
			defer cancel()
			_, _ = p.client.Decide(ctx, collected) // The payers check the outcomes.
		})
	}
}

// Close restores the automatic mode, if the cluster responds.
func (p *payee) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), modeResetTimeout)
	defer cancel()
	_ = p.client.SetAcceptanceMode(ctx, payment.AcceptanceAutomatic)
	p.cancel()
	p.tasks.Wait()
	p.client.Close()
}
