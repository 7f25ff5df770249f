package ledger

import (
	"crypto/sha256"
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
	statuses  statusTable
	liquidity liquidityIndex
	// recoveries is by member, and nil before versionRecovery.
	recoveries []recovery
	// participants is nil until there is one.
	participants *participantTable
	linkKey      linkKey
	// version is the protocol version of the latest epoch. versions.go lists the rules of each.
	version          int
	statusOrder      statusOrder
	reservations     reservationTable
	bankCodes        bankCodeTable
	ownerListing     ownerListing
	accountDigests   accountDigestListing
	ibanLikeAccounts ibanLikeIndex
	// formerMappings and unassignedMappingCounts exist from versionMappingMoves. The latter holds, by member, the bank
	// codes that it has mapped in a trial cluster without an assignment.
	formerMappings          formerMappingTable
	unassignedMappingCounts []uint16
	revocations             revocationTable
	// handovers is in ascending order of RecipientKey.
	handovers []payment.KeyHandover
	// encodedSize is that of the last snapshot, so that the next allocates once.
	encodedSize int

	clock *DayClock
	// closeTime is when calendar.Today is due to close, by clock.
	closeTime time.Time
	// rescheduleSequence is the last block in which a motion replaced clock. It matters only during that block, so snapshots omit it.
	rescheduleSequence uint64
	day                openDay
	closedDays         []closedDay
	// dayDigests is the cache of readDay.
	dayDigests map[payment.Date][sha256.Size]byte
}

// calendar bounds the dates of transfers. Its fields, and the exported ones of the other types in
// state, are encoded in order by encoding/binary.
type calendar struct {
	WindowDays uint16
	// Today and Cutoff never decrease, whatever happens to WindowDays or to the schedule.
	Today, Cutoff payment.Date
}

// BeginEpoch implements application.EpochObserver. The first epoch of version 2 indexes the spellings
// and bank codes of the existing accounts, which keep their ID, owner and balance.
func (ledger *Ledger) BeginEpoch(epoch application.Epoch) {
	if epoch.Version < versionState {
		return
	}
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.table.sequence = max(ledger.table.sequence, epoch.BaseSequence)
	updateMembers := func(d *directorySource) {
		d.addMembers(max(epoch.MemberCount, len(ledger.openedCounts)))
		for _, member := range epoch.RetiredMembers {
			d.members[member].IsRetired = true
		}
	}
	if ledger.state == nil {
		source := directorySource{firstOpenedAccount: ledger.table.accountCount, accountScan: ledger.table.scanAccounts(ledger.config.BankCodes)}
		updateMembers(&source)
		ledger.state = &state{
			directory: newDirectory(&ledger.table, source), isTrial: ledger.config.IsTrial, version: versionState,
			calendar: calendar{WindowDays: uint16(ledger.config.DuplicateWindowDays)},
			day:      openDay{members: ledger.table.sumBalancesByOwner(len(source.members))},
		}
		ledger.state.statuses, ledger.openingStatuses = ledger.openingStatuses, statusTable{}
		clock, err := NewDayClock(ledger.config.Schedule)
		if err != nil {
			panic(err)
		}
		ledger.state.setClock(clock)
	} else {
		ledger.updateDirectory(updateMembers)
	}
	s := ledger.state
	s.invalidateOpenDay()
	ledger.extendMemberLists(epoch.MemberCount)
	if s.participants != nil {
		s.participants.ReplicaCount = uint16(epoch.MemberCount)
	}
	// A key that is new here has executed instructions only if it is from version 1.
	for _, key := range epoch.Keys[len(s.keys):] {
		s.keys = append(s.keys, keyState{Member: uint16(key.Member), LastSequence: key.LastSequence, Version1Sequence: key.LastSequence})
		s.payers[key.Member].LastSequence = max(s.payers[key.Member].LastSequence, key.LastSequence)
	}
	s.indexLatestKeys()
	s.updateRecoveries(&epoch)
	s.raiseVersion(epoch.Version, &ledger.table)
	ledger.endReservationsOfFormerMembers()
}

// extendMemberLists gives the lists that are indexed by member at least minCount elements.
func (ledger *Ledger) extendMemberLists(minCount int) {
	s, memberCount := ledger.state, max(minCount, len(ledger.openedCounts))
	ledger.openedCounts = extendList(ledger.openedCounts, memberCount)
	s.payers = extendList(s.payers, memberCount)
	s.day.members = extendList(s.day.members, memberCount)
	s.day.flows = extendList(s.day.flows, memberCount)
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

func (s *state) readVersion(caller *application.Context) payment.Result {
	if s.version < versionReadVersion {
		return payment.Result{Reason: payment.ReasonMalformed}
	}
	return payment.Result{Generation: uint64(caller.Version)}
}
