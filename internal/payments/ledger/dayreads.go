package ledger

import (
	"crypto/sha256"
	"slices"
	"sort"

	"mirova.example/viewsync/payment"
)

// selectDay returns the date that payment.AppendQueryDay selects, and the last closed day with blocks that is not
// after it. That is nil if the date is that of the open day.
func (s *state) selectDay(date payment.Date) (payment.Date, *closedDay) {
	if date >= s.calendar.Today || len(s.closedDays) == 0 {
		return s.calendar.Today, nil
	}
	date = max(date, s.closedDays[0].date)
	return date, &s.closedDays[sort.Search(len(s.closedDays), func(index int) bool { return s.closedDays[index].date > date })-1]
}

// encodeDay returns the two parts of payment.AppendDay for the results of selectDay, as member sees them. The
// caller must not modify them.
func (s *state) encodeDay(member int, date payment.Date, closed *closedDay) (summary, flows []byte) {
	if s.isParticipant(member) {
		return s.appendOwnDay(nil, nil, member, date, closed)
	}
	if closed == nil {
		return s.encodeOpenDay(), nil
	}
	if date == closed.date {
		return closed.summary, closed.flows
	}
	day, flows := decodeOwnDay(closed.summary), payment.AppendFlows(nil, nil)
	day.Date, day.FirstSequence, day.FlowsDigest = date, day.LastSequence+1, sha256.Sum256(flows)
	carryBalances(day.Members)
	return day.AppendSummary(make([]byte, 0, len(closed.summary))), flows
}

func (s *state) encodeOpenDay() []byte {
	day := s.getSharedView()
	day.Date, day.FirstSequence, day.CloseTime = s.calendar.Today, s.day.firstSequence, s.closeTime.UnixNano()
	for index, balances := range day.Members {
		day.Members[index] = payment.MemberDay{Opening: balances.Opening, Reassigned: balances.Reassigned}
	}
	return day.AppendSummary(nil)
}

func decodeOwnDay(encoded []byte) *payment.Day {
	day, err := payment.DecodeDay(encoded)
	if err != nil {
		panic(err) // This package encoded it.
	}
	return day
}

func (s *state) queryDay(member int, date payment.Date) []byte {
	date, closed := s.selectDay(date)
	summary, flows := s.encodeDay(member, date, closed)
	return slices.Concat(summary, flows)
}

func (s *state) readDay(member int, date payment.Date) payment.Result {
	date, closed := s.selectDay(date)
	digest := s.getDayDigest(member, date, closed)
	return payment.Result{Today: s.calendar.Today, Cutoff: s.calendar.Cutoff, Balance: s.day.members[member].Closing, Partition: date, Digest: digest}
}

// getDayDigest caches the digests of the shared view, because one costs time for every member and the instruction has three bytes.
func (s *state) getDayDigest(member int, date payment.Date, closed *closedDay) [sha256.Size]byte {
	if s.isParticipant(member) {
		summary, _ := s.appendOwnDay(make([]byte, 0, maxOwnDaySize), make([]byte, 0, maxOwnDaySize), member, date, closed)
		return sha256.Sum256(summary)
	}
	if digest, isCached := s.dayDigests[date]; isCached {
		return digest
	}
	summary, _ := s.encodeDay(member, date, closed)
	digest := sha256.Sum256(summary)
	if s.dayDigests == nil {
		s.dayDigests = map[payment.Date][sha256.Size]byte{}
	}
	s.dayDigests[date] = digest
	return digest
}

// invalidateOpenDay must precede a close, a motion or an epoch. Nothing else changes the summary of the open day.
func (s *state) invalidateOpenDay() { delete(s.dayDigests, s.calendar.Today) }

// GetDay returns the day that payment.AppendQueryDay selects for a member with a replica. Its Date is 0 under protocol version 1.
func (ledger *Ledger) GetDay(date payment.Date) *payment.Day {
	ledger.mutex.RLock()
	defer ledger.mutex.RUnlock()
	if ledger.state == nil {
		return &payment.Day{}
	}
	return decodeOwnDay(ledger.state.queryDay(0, date))
}

// IsBlockOfDay reports whether the executed block at sequence belongs to the business day of date.
func (ledger *Ledger) IsBlockOfDay(sequence uint64, date payment.Date) bool {
	day := ledger.GetDay(date)
	return day.Date == date && sequence >= day.FirstSequence && (!day.IsClosed || sequence <= day.LastSequence)
}
