package ledger

import (
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// state is the replicated state that version 2 adds to the table of accounts.
type state struct {
	directory *directory
	calendar  calendar
	isTrial   bool
	payers    []payer
	keys      []keyState
	hasher    recordHasher
}

// calendar bounds the dates of transfers. Its fields, and the exported ones of the other types in
// state, are encoded in order by encoding/binary.
type calendar struct {
	WindowDays uint16
	// Today and Cutoff never decrease, whatever happens to WindowDays or to the zone's offset.
	Today, Cutoff payment.Date
}

// BeginEpoch implements application.EpochObserver. The first epoch of version 2 indexes the spellings
// and bank codes of the existing accounts, which keep their ID, owner and balance.
func (ledger *Ledger) BeginEpoch(epoch application.Epoch) {
	if epoch.Version < 2 {
		return
	}
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	updateMembers := func(d *directorySource) {
		for member := len(d.members); member < max(epoch.MemberCount, len(ledger.openedCounts)); member++ {
			d.members = append(d.members, memberState{Owner: uint16(member)})
		}
		for _, member := range epoch.RetiredMembers {
			d.members[member].IsRetired = true
		}
	}
	if ledger.state == nil {
		source := directorySource{firstOpenedAccount: ledger.table.accountCount, accountScan: ledger.table.scanAccounts(ledger.config.BankCodes)}
		updateMembers(&source)
		ledger.state = &state{
			directory: newDirectory(&ledger.table, source), isTrial: ledger.config.IsTrial,
			calendar: calendar{WindowDays: uint16(ledger.config.DuplicateWindowDays)},
		}
	} else {
		ledger.updateDirectory(updateMembers)
	}
	s := ledger.state
	ledger.openedCounts = append(ledger.openedCounts, make([]uint32, max(0, epoch.MemberCount-len(ledger.openedCounts)))...)
	s.payers = append(s.payers, make([]payer, len(ledger.openedCounts)-len(s.payers))...)
	// A key that is new here has executed instructions only if it is from version 1.
	for _, key := range epoch.Keys[len(s.keys):] {
		s.keys = append(s.keys, keyState{Member: uint16(key.Member), LastSequence: key.LastSequence, Version1Sequence: key.LastSequence})
		s.payers[key.Member].LastSequence = max(s.payers[key.Member].LastSequence, key.LastSequence)
	}
}

// advanceCalendar moves to the business day of blockTime, and drops the partitions that leave the window.
func (s *state) advanceCalendar(blockTime time.Time) {
	c, today := &s.calendar, payment.GetDate(blockTime)
	if today <= c.Today {
		return
	}
	c.Today, c.Cutoff = today, max(c.Cutoff, today-min(today, payment.Date(c.WindowDays)))
	for member := range s.payers {
		s.payers[member].dropPartitions(c.Cutoff)
	}
}

func (c *calendar) checkDate(date payment.Date) payment.Reason {
	switch {
	case date > c.Today:
		return payment.ReasonFutureDate
	case date != 0 && date < c.Cutoff:
		return payment.ReasonExpiredDate
	}
	return payment.ReasonNone
}
