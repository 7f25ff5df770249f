package clientrecord

import (
	"cmp"
	"fmt"
	"slices"
)

// The promises of docs/integrating/acceptance.md.
const (
	PromiseOneFinalOutcome  = "one-final-outcome"
	PromiseSameFinalOutcome = "same-final-outcome"
	PromiseDecided          = "decided"
	PromiseDeadline         = "deadline"
	PromiseConservation     = "conservation"
	PromiseNoReservation    = "no-reservation"
	PromisePrivateDetails   = "private-details"
	PromiseHeldInWindow     = "held-in-window"
)

// instantChecker takes the result of InstantRecord.listHistory as the history.
type instantChecker struct {
	*InstantRecord
	history    []InstantOutcome
	finalsByID map[string]InstantOutcome
	violationSet
}

// violationSet has, for the name of each broken promise, a description of each case that broke it.
type violationSet map[string][]string

// CheckInstant returns the violations of each promise that record breaks.
func CheckInstant(record *InstantRecord) map[string][]string {
	c := &instantChecker{InstantRecord: record, history: record.listHistory(), finalsByID: map[string]InstantOutcome{}, violationSet: violationSet{}}
	for _, final := range c.history {
		_, isRepeated := c.finalsByID[final.ID]
		c.requireThat(PromiseOneFinalOutcome, !isRepeated, "the stream has payment %s twice", final.ID)
		c.finalsByID[final.ID] = final
	}
	for member := range c.Banks {
		c.checkReports(&c.Banks[member])
		c.checkLateLookups(&c.Banks[member])
		c.checkPayments(&c.Banks[member], &c.Banks[1-member])
	}
	return c.violationSet
}

// listHistory returns the stream of the first bank. For a participant, it adds what only the other bank's stream has.
func (r *InstantRecord) listHistory() []InstantOutcome {
	history := slices.Clone(r.Banks[0].Followed)
	for _, final := range r.Banks[1].Followed {
		if r.isVisible(final, &r.Banks[0]) {
			continue
		}
		index, _ := slices.BinarySearchFunc(history, final, func(a, b InstantOutcome) int {
			return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Index, b.Index))
		})
		history = slices.Insert(history, index, final)
	}
	return history
}

// isVisible reports whether the stream of reader must have final. A participant learns of a payment to it only
// through a reservation.
func (r *InstantRecord) isVisible(final InstantOutcome, reader *BankRecord) bool {
	_, isPayer := reader.Payments[final.ID]
	return !r.HasParticipants || isPayer || final.Reservation != Position{}
}

func (v violationSet) requireThat(promise string, holds bool, format string, arguments ...any) {
	if !holds {
		v[promise] = append(v[promise], fmt.Sprintf(format, arguments...))
	}
}

// checkReports compares all that own has learned with the history.
func (c *instantChecker) checkReports(own *BankRecord) {
	visible := slices.DeleteFunc(slices.Clone(c.history), func(final InstantOutcome) bool { return !c.isVisible(final, own) })
	c.requireThat(PromiseSameFinalOutcome, slices.Equal(own.Followed, visible), "the stream of a bank has %d events, expected %d, or it differs", len(own.Followed), len(visible))
	for _, reports := range [][]InstantOutcome{own.PayerOutcomes, own.PayeeOutcomes} {
		hasFirstReport := map[string]bool{}
		for _, report := range reports {
			if sent, isOwn := own.Payments[report.ID]; isOwn && !report.hasPosition() {
				// Block time lags after a halt, so even yesterday's date can be in the future.
				isDateRefused := sent.Date != "" && (report.Reason == "expired_date" || report.Reason == "future_date")
				c.requireThat(PromiseSameFinalOutcome, isDateRefused, "the payer got %+v, which is no final outcome", report)
				continue
			}
			c.requireThat(PromiseOneFinalOutcome, report.Repeated || !hasFirstReport[report.ID], "two outcomes of payment %s are not repeated", report.ID)
			hasFirstReport[report.ID] = hasFirstReport[report.ID] || !report.Repeated
			report.Repeated = false
			c.requireThat(PromiseSameFinalOutcome, report == c.finalsByID[report.ID], "a bank got %+v, expected %+v", report, c.finalsByID[report.ID])
		}
	}
	for _, report := range own.MessageOutcomes {
		final := c.finalsByID[report.ID]
		isSame := report.Position == final.Position && report.Status == final.Status && report.Reason == final.Reason
		c.requireThat(PromiseSameFinalOutcome, isSame && report.hasPosition(), "a pacs.002 has %+v, expected %+v", report, final)
	}
	for _, reserved := range own.Reserved {
		final := c.finalsByID[reserved.ID]
		c.requireThat(PromiseNoReservation, final.Reservation == reserved.Position, "the reservation %+v has the final outcome %+v", reserved, final)
	}
	c.requireThat(PromiseNoReservation, own.ReservationCount == 0, "the ledger holds %d reservations of a bank", own.ReservationCount)
}

// checkPayments checks the final outcomes of the payments from payer to payee, and the balance of payee.
func (c *instantChecker) checkPayments(payer, payee *BankRecord) {
	isSent := map[InstantDecision]bool{}
	for _, decision := range payee.Decisions {
		isSent[decision] = true
	}
	var credits []InstantOutcome
	balance := payee.OpeningBalance
	for _, final := range c.history {
		sent, isCredit := payer.Payments[final.ID]
		if !isCredit {
			sent = payee.Payments[final.ID]
		}
		amount, err := parseAmount(sent.Amount)
		c.requireThat(PromiseConservation, err == nil, "no bank has sent %+v", final)
		switch isSettled := final.Status == "settled"; {
		case isSettled && isCredit:
			balance += amount
			credits = append(credits, final)
		case isSettled:
			balance -= amount
		}
		if isCredit {
			c.checkCause(final, payer, isSent)
			c.checkDetails(sent, payer)
			// A payment that ends without a reservation may be a cancellation, which only its payer can read.
			if final.Reservation != (Position{}) {
				c.checkDetails(sent, payee)
			}
		}
	}
	c.requireThat(PromiseConservation, payee.ClosingBalance == balance, "a balance is %d, expected %d", payee.ClosingBalance, balance)
	c.requireThat(PromiseOneFinalOutcome, slices.Equal(payee.Incoming, credits), "the incoming stream has %d payments, expected these %d", len(payee.Incoming), len(credits))
}

func (c *instantChecker) checkDetails(sent InstantPayment, reader *BankRecord) {
	expected := PrivateDetails{Debtor: sent.Debtor, Creditor: sent.Creditor, Reference: sent.Reference, DebtorName: sent.DebtorName}
	for _, shown := range reader.Details[sent.ID] {
		c.requireThat(PromisePrivateDetails, shown == expected, "a stream shows %+v for payment %s, expected %+v", shown, sent.ID, expected)
	}
}

// countEarlierReservations is an upper bound of those that the ledger held for payer at position. A decided one counts
// until a gateway has added it to the outbox, which no response shows.
func (c *instantChecker) countEarlierReservations(payer *BankRecord, position Position) (count int) {
	for _, final := range c.history {
		_, isOwn := payer.Payments[final.ID]
		if isOwn && final.Reservation.hasPosition() && final.Reservation.isBefore(position) {
			count++
		}
	}
	return count
}

// checkCause checks that a decision, the deadline or the limit of reservations has caused final.
func (c *instantChecker) checkCause(final InstantOutcome, payer *BankRecord, isSent map[InstantDecision]bool) {
	sent := payer.Payments[final.ID]
	isLate, wasReserved := final.Time.After(sent.ExpiresAt), final.Reservation != Position{}
	switch final.Reason {
	case "", "rejected_by_payee":
		decision := InstantDecision{Position: final.Reservation, Accept: final.Reason == "", Reason: final.PayeeReason}
		c.requireThat(PromiseDecided, isSent[decision], "the payee sent no decision that gives %+v", final)
		c.requireThat(PromiseDeadline, !isLate, "%+v is after the deadline %v", final, sent.ExpiresAt)
	case "expired":
		c.requireThat(PromiseDeadline, isLate || !wasReserved, "%+v is not after the deadline %v", final, sent.ExpiresAt)
	case "reservation_limit":
		// No run is large enough to reach the limit of a member with a replica.
		const participantLimit = 256
		count := c.countEarlierReservations(payer, final.Position)
		mayBeAtLimit := c.HasParticipants && count >= participantLimit
		c.requireThat(PromiseDecided, mayBeAtLimit && !wasReserved, "the payment has the outcome %+v after %d reservations", final, count)
	default:
		c.requireThat(PromiseDecided, final.Reason == reasonCancelled && !wasReserved, "the payment has the outcome %+v", final)
	}
}
