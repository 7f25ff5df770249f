package payment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
	"slices"
)

// CurrentDay selects the open business day in AppendQueryDay and AppendReadDay.
const CurrentDay Date = math.MaxUint16

// OtherMembers stands in Day.MemberNumbers for the members that the day does not list one by one.
const OtherMembers = math.MaxUint16

// The flags of an encoded Day.
const (
	dayIsClosed = 1 << iota
	dayHasMemberNumbers
)

// Day is a business day. Every date from the ledger's first day on has one, and their blocks are consecutive.
type Day struct {
	// Date is 0 until the ledger has executed a request under protocol version 2.
	Date     Date
	IsClosed bool
	// FirstSequence to LastSequence are the day's blocks. LastSequence is 0 in the open day, and
	// FirstSequence - 1 in a day that has no block.
	FirstSequence, LastSequence uint64
	// CloseTime, in Unix nanoseconds, is the time of the block that closed the day, or when the open day is due to close.
	CloseTime int64
	// Members is indexed by member, unless MemberNumbers is set. In the open day, it has only Opening and Reassigned.
	Members []MemberDay
	// MemberNumbers gives the member of each element of Members, in a cluster with participants. Flows then name indexes
	// of Members. The last number is OtherMembers: all participants or, for a participant, all other members.
	MemberNumbers []int
	// FlowsDigest is the SHA-256 hash of AppendFlows(Flows).
	FlowsDigest [sha256.Size]byte
	// HasFlows is false in the open day, and once the ledger has dropped Flows.
	HasFlows bool
	// Flows has the pairs with a settled payment or return, in order of payer and then payee.
	Flows []Flow
}

// IsExpired reports whether day is a participant's view of a closed day whose balances the ledger has dropped.
func (day *Day) IsExpired() bool { return day.IsClosed && len(day.Members) == 0 }

// GetMemberNumber returns the member at index of Members.
func (day *Day) GetMemberNumber(index int) int {
	if day.MemberNumbers == nil {
		return index
	}
	return day.MemberNumbers[index]
}

// GetMember returns the element of Members for member, or the zero value if it joined later.
func (day *Day) GetMember(member int) MemberDay {
	index := member
	if day.MemberNumbers != nil {
		index = slices.Index(day.MemberNumbers, member)
	}
	if index < 0 || index >= len(day.Members) {
		return MemberDay{}
	}
	return day.Members[index]
}

// MemberDay describes the sum of one member's balances during a day, in minor units.
type MemberDay struct {
	Opening, Closing int64
	// Reassigned is the balance of the accounts that votes gave to the member, less those that they took.
	Reassigned       int64
	Funded, Defunded Turnover
}

// Add adds each field of other.
func (m *MemberDay) Add(other *MemberDay) {
	m.Opening += other.Opening
	m.Closing += other.Closing
	m.Reassigned += other.Reassigned
	m.Funded.add(other.Funded)
	m.Defunded.add(other.Defunded)
}

// GetNetPosition returns what the member received from other members in a closed day, less what it paid them.
func (m *MemberDay) GetNetPosition() *big.Int {
	net := big.NewInt(m.Closing - m.Opening)
	return net.Sub(net, big.NewInt(m.Reassigned)).Sub(net, m.Funded.GetAmount()).Add(net, m.Defunded.GetAmount())
}

// Flow is what Payer paid to Payee, which may be the same member.
type Flow struct {
	Payer, Payee int
	Turnover
}

// Turnover counts transfers and sums their amounts in 128 bits, since the same money can move any number of times.
type Turnover struct {
	Count, Low, High uint64
}

// AddTransfer adds one transfer of a positive amount.
func (t *Turnover) AddTransfer(amount int64) { t.add(Turnover{Count: 1, Low: uint64(amount)}) }

func (t *Turnover) add(other Turnover) {
	low, carry := bits.Add64(t.Low, other.Low, 0)
	t.Count, t.Low, t.High = t.Count+other.Count, low, t.High+other.High+carry
}

// GetAmount returns the sum in minor units.
func (t Turnover) GetAmount() *big.Int {
	amount := new(big.Int).SetUint64(t.High)
	return amount.Lsh(amount, 64).Add(amount, new(big.Int).SetUint64(t.Low))
}

// AppendQueryDay appends an unordered query whose answer is for DecodeDay. A date before the ledger's first
// day selects that day, and one after the open day selects the open day.
func AppendQueryDay(buffer []byte, date Date) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, byte(KindQueryDay)), uint16(date))
}

// AppendReadDay appends an instruction that reads Result.Today, Cutoff, as Balance the sum of the signing member's
// balances, and as Partition and Digest the Date and GetDigest of the day that AppendQueryDay selects. A receipt
// for it therefore proves that day. Like every ordered instruction, it first closes any day that is due.
func AppendReadDay(buffer []byte, date Date) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, byte(KindReadDay)), uint16(date))
}

// AppendFindDay appends an instruction that reads Result.Cutoff, and as Partition the business day of an
// executed block. That is 0 before the first day. A block that has not been executed gets ReasonFutureDate.
func AppendFindDay(buffer []byte, sequence uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, byte(KindFindDay)), sequence)
}

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendFlows appends the encoding of flows.
func AppendFlows(buffer []byte, flows []Flow) []byte {
	buffer = appendVarints(buffer, uint64(len(flows)))
	for _, flow := range flows {
		buffer = appendVarints(buffer, uint64(flow.Payer), uint64(flow.Payee), flow.Count, flow.Low, flow.High)
	}
	return buffer
}

// AppendSummary appends the encoding of day without its flows.
func (day *Day) AppendSummary(buffer []byte) []byte {
	var flags uint64
	if day.IsClosed {
		flags = dayIsClosed
	}
	if day.MemberNumbers != nil {
		flags |= dayHasMemberNumbers
	}
	buffer = append(buffer, day.FlowsDigest[:]...)
	buffer = appendVarints(buffer, uint64(day.Date), flags, day.FirstSequence, day.LastSequence, uint64(day.CloseTime), uint64(len(day.Members)))
	for _, m := range day.Members {
		buffer = appendVarints(buffer, uint64(m.Opening), uint64(m.Closing), uint64(m.Reassigned),
			m.Funded.Count, m.Funded.Low, m.Funded.High, m.Defunded.Count, m.Defunded.Low, m.Defunded.High)
	}
	for _, member := range day.MemberNumbers {
		buffer = appendVarints(buffer, uint64(member))
	}
	return buffer
}

// PeekDayEnd returns LastSequence and CloseTime of a valid result of AppendSummary, in constant time.
func PeekDayEnd(summary []byte) (lastSequence uint64, closeTime int64) {
	var fields [5]uint64
	rest := summary[sha256.Size:]
	for index := range fields {
		value, size := cutUvarint(rest)
		fields[index] = value
		rest = rest[size:]
	}
	return fields[3], int64(fields[4])
}

// GetDigest returns the SHA-256 hash of AppendSummary, which covers the flows through FlowsDigest.
func (day *Day) GetDigest() [sha256.Size]byte { return sha256.Sum256(day.AppendSummary(nil)) }

// AppendDay appends the summary of day and any flows. docs/reference/receipt-format.md has the layout.
func AppendDay(buffer []byte, day *Day) []byte {
	if buffer = day.AppendSummary(buffer); day.HasFlows {
		return AppendFlows(buffer, day.Flows)
	}
	return buffer
}

// DecodeDay is the inverse of AppendDay. It returns ErrMalformed also if the flows do not match FlowsDigest.
func DecodeDay(data []byte) (*Day, error) {
	if len(data) < sha256.Size {
		return nil, ErrMalformed
	}
	rest := data[sha256.Size:]
	takeVarint := func() uint64 {
		value, size := cutUvarint(rest)
		if rest = rest[size:]; size == 0 {
			rest = nil
		}
		return value
	}
	takeTurnover := func() Turnover { return Turnover{takeVarint(), takeVarint(), takeVarint()} }
	date := Date(takeVarint())
	flags := takeVarint()
	day := &Day{
		FlowsDigest: [sha256.Size]byte(data), Date: date, IsClosed: flags&dayIsClosed != 0,
		FirstSequence: takeVarint(), LastSequence: takeVarint(), CloseTime: int64(takeVarint()),
	}
	const minMemberDaySize = 9
	memberCount := takeVarint()
	day.Members = slices.Grow(day.Members, int(min(memberCount, uint64(len(rest)/minMemberDaySize))))
	for ; memberCount > 0 && len(rest) > 0; memberCount-- {
		day.Members = append(day.Members, MemberDay{int64(takeVarint()), int64(takeVarint()), int64(takeVarint()), takeTurnover(), takeTurnover()})
	}
	for flags&dayHasMemberNumbers != 0 && len(day.MemberNumbers) < len(day.Members) {
		day.MemberNumbers = append(day.MemberNumbers, int(uint16(takeVarint())))
	}
	if day.HasFlows = len(rest) > 0; day.HasFlows && sha256.Sum256(rest) != day.FlowsDigest {
		return nil, ErrMalformed
	}
	for count := takeVarint(); count > 0 && len(rest) > 0; count-- {
		payer, payee := takeVarint(), takeVarint()
		if max(payer, payee) >= uint64(len(day.Members)) {
			return nil, ErrMalformed
		}
		day.Flows = append(day.Flows, Flow{int(payer), int(payee), takeTurnover()})
	}
	// A truncated or out-of-range field changes the encoding.
	if !bytes.Equal(AppendDay(make([]byte, 0, len(data)), day), data) {
		return nil, ErrMalformed
	}
	return day, nil
}
