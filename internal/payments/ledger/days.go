package ledger

import (
	"crypto/sha256"
	"sort"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// FlowRetentionDays is the number of closed days with blocks whose flows the ledger keeps.
const FlowRetentionDays = 35

// openDay accumulates the current business day.
type openDay struct {
	firstSequence uint64
	// members has the current sum of each member's balances in Closing.
	members []payment.MemberDay
	// flows is indexed by payer and then by payee. A row ends at its last payee.
	flows [][]payment.Turnover
	// external has the payments of participants in place of flows. It is nil without participants.
	external *externalTurnovers
}

// closedDay is a closed day that has blocks. The dates up to the next one are days without blocks.
type closedDay struct {
	date          payment.Date
	firstSequence uint64
	// summary and flows are the two parts of payment.AppendDay.
	summary, flows []byte
	participants   closedParticipantDays
}

// newClosedDay encodes view, which has its Members and MemberNumbers.
func newClosedDay(view *payment.Day, flows []payment.Flow, date payment.Date, firstSequence, lastSequence uint64, closeTime int64) closedDay {
	closed := closedDay{date: date, firstSequence: firstSequence, flows: payment.AppendFlows(nil, flows)}
	closed.summary = (&payment.Day{
		Date: date, IsClosed: true, FirstSequence: firstSequence, LastSequence: lastSequence, CloseTime: closeTime,
		Members: view.Members, MemberNumbers: view.MemberNumbers, FlowsDigest: sha256.Sum256(closed.flows),
	}).AppendSummary(nil)
	return closed
}

func (d *openDay) addPayment(payer, payee int, amount int64) {
	d.members[payer].Closing -= amount
	d.members[payee].Closing += amount
	if d.external != nil && max(payer, payee) >= d.external.firstParticipant {
		d.external.addPayment(payer, payee, amount)
		return
	}
	if missingCount := payee + 1 - len(d.flows[payer]); missingCount > 0 {
		d.flows[payer] = append(d.flows[payer], make([]payment.Turnover, missingCount)...)
	}
	d.flows[payer][payee].AddTransfer(amount)
}

func (d *openDay) reassignBalance(leaver, successor int) {
	from, to := &d.members[leaver], &d.members[successor]
	to.Reassigned, to.Closing = to.Reassigned+from.Closing, to.Closing+from.Closing
	from.Reassigned, from.Closing = from.Reassigned-from.Closing, 0
}

func (d *openDay) sumBalances() (total int64) {
	for index := range d.members {
		total += d.members[index].Closing
	}
	return total
}

func (s *state) setClock(clock *DayClock) {
	s.clock, s.closeTime = clock, clock.GetCloseTime(s.calendar.Today)
}

// advanceCalendar closes the days that are due at the time of block, which becomes the first block of
// the open day, and drops what leaves the window.
func (ledger *Ledger) advanceCalendar(block *application.Context) {
	s := ledger.state
	if block.Time.Before(s.closeTime) {
		return
	}
	c, today := &s.calendar, s.clock.GetDay(block.Time)
	if c.Today != 0 {
		// A motion can make the close due in the middle of a block, which must not be split.
		if block.Sequence == s.rescheduleSequence || today == c.Today {
			return
		}
		s.closeDay(block.Sequence-1, block.Time)
	}
	s.invalidateOpenDay()
	s.day.firstSequence = block.Sequence
	c.Today, c.Cutoff = today, max(c.Cutoff, today-min(today, payment.Date(c.WindowDays)))
	s.setClock(s.clock)
	for member := range s.payers {
		s.payers[member].dropPartitions(c.Cutoff)
	}
	s.formerMappings.dropMappings(c.Cutoff)
	if s.version >= versionAbandonedReservations {
		ledger.releaseAbandonedReservations(block.Time)
	}
}

func (s *state) closeDay(lastSequence uint64, closeTime time.Time) {
	closed := newClosedDay(s.getSharedView(), s.listSharedFlows(), s.calendar.Today, s.day.firstSequence, lastSequence, closeTime.UnixNano())
	closed.participants = s.closeParticipantDays()
	if s.closedDays = append(s.closedDays, closed); len(s.closedDays) > FlowRetentionDays {
		s.closedDays[len(s.closedDays)-1-FlowRetentionDays].flows = nil
	}
	if expired := s.findExpiredDay(); expired != nil {
		expired.participants = closedParticipantDays{}
	}
	clear(s.day.flows)
	carryBalances(s.day.members)
}

// carryBalances turns the members of one day into those at the start of the next.
func carryBalances(members []payment.MemberDay) {
	for index, member := range members {
		members[index] = payment.MemberDay{Opening: member.Closing, Closing: member.Closing}
	}
}

func (s *state) findDay(sequence, lastExecuted uint64) payment.Result {
	nextIndex := sort.Search(len(s.closedDays), func(index int) bool { return s.closedDays[index].firstSequence > sequence })
	result := payment.Result{Cutoff: s.calendar.Cutoff}
	switch {
	case sequence > lastExecuted:
		return payment.Result{Reason: payment.ReasonFutureDate}
	case sequence >= s.day.firstSequence:
		result.Partition = s.calendar.Today
	case nextIndex > 0:
		result.Partition = s.closedDays[nextIndex-1].date
	}
	return result
}
