package payment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
)

// CurrentDay selects the open business day in AppendQueryDay and AppendReadDay.
const CurrentDay Date = math.MaxUint16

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
	// Members is indexed by member. In the open day, it has only Opening and Reassigned.
	Members []MemberDay
	// FlowsDigest is the SHA-256 hash of AppendFlows(Flows).
	FlowsDigest [sha256.Size]byte
	// HasFlows is false in the open day, and once the ledger has dropped Flows.
	HasFlows bool
	// Flows has the pairs with a settled payment or return, in order of payer and then payee.
	Flows []Flow
}

// MemberDay describes the sum of one member's balances during a day, in minor units.
type MemberDay struct {
	Opening, Closing int64
	// Reassigned is the balance of the accounts that votes gave to the member, less those that they took.
	Reassigned       int64
	Funded, Defunded Turnover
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
func (t *Turnover) AddTransfer(amount int64) {
	low, carry := bits.Add64(t.Low, uint64(amount), 0)
	t.Count, t.Low, t.High = t.Count+1, low, t.High+carry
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
	var closedFlag uint64
	if day.IsClosed {
		closedFlag = 1
	}
	buffer = append(buffer, day.FlowsDigest[:]...)
	buffer = appendVarints(buffer, uint64(day.Date), closedFlag, day.FirstSequence, day.LastSequence, uint64(day.CloseTime), uint64(len(day.Members)))
	for _, m := range day.Members {
		buffer = appendVarints(buffer, uint64(m.Opening), uint64(m.Closing), uint64(m.Reassigned),
			m.Funded.Count, m.Funded.Low, m.Funded.High, m.Defunded.Count, m.Defunded.Low, m.Defunded.High)
	}
	return buffer
}

// GetDigest returns the SHA-256 hash of AppendSummary, which covers the flows through FlowsDigest.
func (day *Day) GetDigest() [sha256.Size]byte { return sha256.Sum256(day.AppendSummary(nil)) }

// AppendDay appends the summary of day and any flows. docs/clearing.md has the layout.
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
	day := &Day{
		FlowsDigest: [sha256.Size]byte(data), Date: Date(takeVarint()), IsClosed: takeVarint() == 1,
		FirstSequence: takeVarint(), LastSequence: takeVarint(), CloseTime: int64(takeVarint()),
	}
	for count := takeVarint(); count > 0 && len(rest) > 0; count-- {
		day.Members = append(day.Members, MemberDay{int64(takeVarint()), int64(takeVarint()), int64(takeVarint()), takeTurnover(), takeTurnover()})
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
	if !bytes.Equal(AppendDay(nil, day), data) {
		return nil, ErrMalformed
	}
	return day, nil
}
