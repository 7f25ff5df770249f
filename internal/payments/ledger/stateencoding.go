package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"mirova.example/viewsync/payment"
)

// A state is encoded little-endian, with a count of 4 bytes before each list:
//
//	directory  firstOpenedAccount, the list of unnormalized accounts, the sorted list of encodedBankCode,
//	           the list of memberState
//	calendar, isTrial
//	the list of keyState
//	for each member, its fence and its list of encodedPartition
//	for each balance page, its list of statuses
//	encodedSchedule, the zone rule as a list
//	the open day: firstSequence, and for each member its payment.MemberDay and its list of flows
//	the list of closed days: date, firstSequence, and summary and flows as lists
//	the lists of evictedLiquidity and of liquidityRecord
//	from version 3, the list of recovery
//	from version 4, the lists of evictionFilter, of undatedFilter, of evictedLiquidity for unheld rejections, and of statusOrderEntry
//	from version 5, the version (1 byte), the bankCodeTable, the reservationTable, and the list of payment.KeyHandover
//	from version 6, the lists of formerMapping, of unassignedMappingCounts and of encodedRetention, the linkKey, and the revocationTable
//	last, and only with participants, the section of appendParticipants
type (
	encodedSchedule struct {
		MinutesBeforeMidnight uint16
		DaySeconds, Origin    int64
	}
	encodedBankCode struct {
		// Code is padded with zeros.
		Code  [14]byte
		Owner uint16
	}
	encodedPartition struct {
		Date        payment.Date
		RecordCount uint64
		// Digest is the marshaled state of crypto/sha256, which Go keeps compatible.
		Digest [108]byte
	}
)

func appendValue(buffer []byte, value any) []byte {
	buffer, _ = binary.Append(buffer, binary.LittleEndian, value) // Every value has a fixed size.
	return buffer
}

func appendList[T any](buffer []byte, list []T) []byte {
	return appendValue(appendValue(buffer, uint32(len(list))), list)
}

func (d *directorySource) encode() []byte {
	accounts := make([]uint32, len(d.unnormalized))
	for index, account := range d.unnormalized {
		accounts[index] = uint32(account)
	}
	buffer := appendValue(appendList(appendValue(nil, uint32(d.firstOpenedAccount)), accounts), uint32(len(d.bankCodeOwners)))
	// Execution waits for this loop after a motion, and appendList would run it by reflection.
	for _, code := range slices.Sorted(maps.Keys(d.bankCodeOwners)) {
		var entry encodedBankCode
		copy(entry.Code[:], code)
		buffer = binary.LittleEndian.AppendUint16(append(buffer, entry.Code[:]...), uint16(d.bankCodeOwners[code]))
	}
	return appendList(buffer, d.members)
}

func (s *state) encode(balancePageCount int) []byte {
	s.hasher.flushRecords()
	buffer := append(make([]byte, 0, s.encodedSize+s.encodedSize/8), s.directory.encoded...)
	buffer = appendList(appendValue(appendValue(buffer, &s.calendar), s.isTrial), s.keys)
	for _, p := range s.payers {
		partitions := make([]encodedPartition, len(p.partitions))
		for index, current := range p.partitions {
			digest, _ := current.digest.(encoding.BinaryMarshaler).MarshalBinary() // crypto/sha256 never fails.
			partitions[index] = encodedPartition{Date: current.date, RecordCount: current.recordCount, Digest: [108]byte(digest)}
		}
		buffer = appendList(appendValue(buffer, &p.fence), partitions)
	}
	buffer = s.statuses.appendEncoding(buffer, balancePageCount)
	buffer = s.appendRecoveries(s.liquidity.appendEncoding(s.appendDays(buffer)))
	if s.version >= versionLiquidityFilters {
		buffer = s.statusOrder.appendEncoding(s.liquidity.appendFilters(buffer))
	}
	if s.version >= versionStoredVersion {
		buffer = append(buffer, uint8(s.version))
		buffer = s.reservations.appendEncoding(s.bankCodes.appendEncoding(buffer))
		buffer = appendList(buffer, s.handovers)
	}
	if s.version >= versionMappingMoves {
		buffer = s.formerMappings.appendEncoding(buffer)
		buffer = appendList(buffer, s.unassignedMappingCounts)
		buffer = s.appendRetentions(buffer)
		buffer = appendValue(buffer, &s.linkKey)
		buffer = s.revocations.appendEncoding(buffer)
	}
	buffer = s.appendParticipants(buffer)
	s.encodedSize = len(buffer)
	return buffer
}

func (s *state) appendDays(buffer []byte) []byte {
	buffer = appendValue(buffer, encodedSchedule{uint16(s.clock.MinutesBeforeMidnight), s.clock.DaySeconds, s.clock.Origin})
	buffer = appendValue(appendList(buffer, []byte(s.clock.ZoneRule)), s.day.firstSequence)
	for member, row := range s.day.flows {
		buffer = appendValue(appendValue(buffer, &s.day.members[member]), uint32(len(row)))
		// Execution waits for this loop, which appendList would run by reflection.
		for _, turnover := range row {
			for _, word := range [...]uint64{turnover.Count, turnover.Low, turnover.High} {
				buffer = binary.LittleEndian.AppendUint64(buffer, word)
			}
		}
	}
	buffer = appendValue(buffer, uint32(len(s.closedDays)))
	for _, day := range s.closedDays {
		buffer = appendList(appendList(appendValue(appendValue(buffer, uint16(day.date)), day.firstSequence), day.summary), day.flows)
	}
	return buffer
}

func (d *stateDecoder) decodeStatuses(statuses *statusTable, accountCount int) {
	for page := range countPages(accountCount, balancesPerPage) {
		for _, entry := range decodeList[uint32](d) {
			account := page*balancesPerPage + int(entry>>statusBits)
			if d.requireBelow("account number", account, accountCount); d.err == nil {
				statuses.setStatus(account, payment.AccountStatus(entry))
			}
		}
	}
}

func (d *stateDecoder) decodeDays(s *state) {
	var schedule encodedSchedule
	d.decodeValue(&schedule)
	clock, err := NewDayClock(Schedule{string(decodeList[byte](d)), int(schedule.MinutesBeforeMidnight), schedule.DaySeconds, schedule.Origin})
	if d.err = cmp.Or(d.err, err); d.err != nil {
		return
	}
	s.setClock(clock)
	d.decodeValue(&s.day.firstSequence)
	s.day.members = make([]payment.MemberDay, len(s.payers))
	for member := range s.day.members {
		d.decodeValue(&s.day.members[member])
		s.day.flows = append(s.day.flows, decodeList[payment.Turnover](d))
	}
	var count uint32
	for d.decodeValue(&count); count > 0 && d.err == nil; count-- {
		var day closedDay
		d.decodeValue(&day.date)
		d.decodeValue(&day.firstSequence)
		day.summary, day.flows = decodeList[byte](d), decodeList[byte](d)
		s.closedDays = append(s.closedDays, day)
	}
}

// stateDecoder keeps its first error.
type stateDecoder struct {
	data []byte
	err  error
}

func (d *stateDecoder) decodeValue(target any) {
	if d.err == nil {
		var size int
		size, d.err = binary.Decode(d.data, binary.LittleEndian, target)
		d.data = d.data[size:]
	}
}

func (d *stateDecoder) requireBelow(name string, value, limit int) {
	if d.err == nil && value >= limit {
		d.err = fmt.Errorf("%s is %d, expected less than %d", name, value, limit)
	}
}

func decodeList[T any](d *stateDecoder) []T {
	var count uint32
	d.decodeValue(&count)
	if d.requireBelow("list length", int(count), len(d.data)/binary.Size(new(T))+1); d.err != nil {
		return nil
	}
	list := make([]T, count)
	d.decodeValue(list)
	return list
}

// decodeVersionedSections decodes what each version after versionState has appended, and sets s.version.
func (d *stateDecoder) decodeVersionedSections(s *state, accountCount int) {
	s.version = versionState
	if len(d.data) > 0 {
		s.version = versionRecovery
		d.decodeRecoveries(s)
	}
	if len(d.data) > 0 {
		s.version = versionLiquidityFilters
		d.decodeFilters(&s.liquidity)
		d.decodeStatusOrder(&s.statusOrder)
	}
	if len(d.data) > 0 {
		var version uint8
		d.decodeValue(&version)
		s.version = int(version)
		if d.err == nil && s.version < versionStoredVersion {
			d.err = fmt.Errorf("the stored protocol version is %d, expected at least %d", version, versionStoredVersion)
		}
		d.decodeBankCodes(&s.bankCodes, accountCount)
		d.decodeReservations(&s.reservations, len(s.payers), accountCount)
		s.handovers = decodeList[payment.KeyHandover](d)
	}
	if s.version >= versionMappingMoves {
		d.decodeFormerMappings(&s.formerMappings, accountCount)
		s.unassignedMappingCounts = decodeList[uint16](d)
		d.decodeRetentions(s.payers)
		d.decodeValue(&s.linkKey)
		s.revocations = d.decodeRevocations()
	}
}

func decodeState(data []byte, t *table, memberCount int) (*state, error) {
	d, s, scan := &stateDecoder{data: data}, &state{payers: make([]payer, memberCount)}, accountScan{bankCodeOwners: map[string]int{}}
	var firstOpenedAccount uint32
	d.decodeValue(&firstOpenedAccount)
	for _, account := range decodeList[uint32](d) {
		d.requireBelow("account number", int(account), t.accountCount)
		scan.unnormalized = append(scan.unnormalized, int(account))
	}
	for _, entry := range decodeList[encodedBankCode](d) {
		scan.bankCodeOwners[strings.TrimRight(string(entry.Code[:]), "\x00")] = int(entry.Owner)
	}
	members := decodeList[memberState](d)
	d.requireBelow("member count", memberCount, len(members)+1)
	for _, member := range members {
		d.requireBelow("owner", int(member.Owner), memberCount)
	}
	d.decodeValue(&s.calendar)
	d.decodeValue(&s.isTrial)
	s.keys = decodeList[keyState](d)
	for _, key := range s.keys {
		d.requireBelow("member of a key", int(key.Member), memberCount)
	}
	for member := range s.payers {
		p := &s.payers[member]
		d.decodeValue(&p.fence)
		for _, entry := range decodeList[encodedPartition](d) {
			digest := sha256.New()
			d.err = cmp.Or(d.err, digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(entry.Digest[:]))
			p.partitions = append(p.partitions, partition{date: entry.Date, recordCount: entry.RecordCount, digest: digest})
		}
	}
	d.decodeStatuses(&s.statuses, t.accountCount)
	d.decodeDays(s)
	d.decodeLiquidity(&s.liquidity)
	d.decodeVersionedSections(s, t.accountCount)
	d.decodeParticipants(s)
	if d.requireBelow("trailing byte count", len(d.data), 1); d.err != nil {
		return nil, d.err
	}
	s.indexLatestKeys()
	s.directory = newDirectory(t, directorySource{int(firstOpenedAccount), scan, members})
	return s, nil
}
