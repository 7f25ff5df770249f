package clientrecord

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"
)

// LateLookup is a lookup of a settled, dated payment near the end of its duplicate window.
type LateLookup struct {
	ID       string
	IsAbsent bool
	// LatestDay was read after the lookup, so it is an upper bound of that lookup's business day.
	LatestDay string
}

// lookUpOnLastDay makes one attempt on the last day on which final holds its ID, by the wall clock.
func (b *bank) lookUpOnLastDay(ctx context.Context, final InstantOutcome) {
	dayCount := parseDay(final.BusinessDay) + windowDays - parseDay(b.firstDay.Date)
	closeTime := b.firstDay.CloseTime.Add(time.Duration(dayCount) * dayLength)
	sleepFor(ctx, time.Until(closeTime)-dayLength/2)
	err := b.sendJSON(ctx, http.MethodGet, "/v1/payments/"+final.ID+"?timeout_ms=1000", nil, nil)
	isAbsent := errors.Is(err, statusError(http.StatusNotFound))
	var position Outcome
	if (err == nil || isAbsent) && b.sendJSON(ctx, http.MethodGet, "/v1/position?timeout_ms=1000", nil, &position) == nil {
		lookup := LateLookup{ID: final.ID, IsAbsent: isAbsent, LatestDay: position.BusinessDay}
		b.updateRecord(func() { b.record.LateLookups = append(b.record.LateLookups, lookup) })
	}
}

// getReservationDays returns the business day of each reservation that a payee has read.
func (r *InstantRecord) getReservationDays() map[Position]string {
	days := map[Position]string{}
	for _, reserved := range slices.Concat(r.Banks[0].Reserved, r.Banks[1].Reserved) {
		days[reserved.Position] = reserved.BusinessDay
	}
	return days
}

func (c *instantChecker) checkLateLookups(payer *BankRecord) {
	reservationDays := c.getReservationDays()
	for _, lookup := range payer.LateLookups {
		final := c.finalsByID[lookup.ID]
		// A deadline is at most a minute ahead, so a reservation outlasts its window only if a business day lasts seconds.
		if parseDay(final.BusinessDay) > parseDay(reservationDays[final.Reservation])+windowDays {
			continue
		}
		mayHaveExpired := parseDay(lookup.LatestDay) > parseDay(final.BusinessDay)+windowDays
		c.requireThat(PromiseHeldInWindow, !lookup.IsAbsent || mayHaveExpired, "%+v got 404 on or before %s", final, lookup.LatestDay)
	}
}
