// Package dayreport reads business days from a cluster, and creates and checks the signed report of a
// closed one. docs/reference/receipt-format.md specifies it.
package dayreport

import (
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"math/big"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// Report is the JSON document: a day, and the receipt of an instruction that read its digest.
type Report struct {
	Day Day `json:"day"`
	// Data is payment.AppendDay in hexadecimal.
	Data string `json:"data"`
	query.Receipt
}

// Day is the readable form of a closed payment.Day. Amounts are decimals in major units.
type Day struct {
	Date          payment.Date `json:"date"`
	FirstSequence uint64       `json:"first_sequence"`
	LastSequence  uint64       `json:"last_sequence"`
	CloseTime     time.Time    `json:"close_time"`
	Currency      string       `json:"currency"`
	Members       []Member     `json:"members"`
}

// Member is one member's day.
type Member struct {
	// Position is against all members, the member itself included.
	Position
	OpeningBalance string   `json:"opening_balance"`
	Funded         Turnover `json:"funded"`
	Defunded       Turnover `json:"defunded"`
	Reassigned     string   `json:"reassigned"`
	ClosingBalance string   `json:"closing_balance"`
	// Counterparties has the position against each member with which it has any turnover.
	Counterparties []Position `json:"counterparties,omitzero"`
}

// Position sums payments and returns. Sent and Received are nil once the ledger has dropped the day's flows.
type Position struct {
	Member   int       `json:"member"`
	Sent     *Turnover `json:"sent,omitzero"`
	Received *Turnover `json:"received,omitzero"`
	// Net is the amount received less the amount sent.
	Net string `json:"net"`
}

// Turnover is the readable form of payment.Turnover.
type Turnover struct {
	Count  uint64 `json:"count"`
	Amount string `json:"amount"`
}

// New returns the report of day, whose digest is the result in attestation.
func New(clusterID protocol.Hash, day *payment.Day, attestation *query.Attestation, currency payment.Currency) *Report {
	return &Report{Day: describeDay(day, currency), Data: hex.EncodeToString(payment.AppendDay(nil, day)), Receipt: *query.NewReceipt(clusterID, attestation)}
}

// Read decodes a report without verifying it. genesis is that of query.DecodeReceipt.
func Read(input io.Reader, genesis *protocol.Committee) (*Report, error) {
	report := &Report{}
	return report, query.DecodeReceipt(input, genesis, report)
}

// Verify returns the day that f+1 voters of the report's epoch signed, if the readable form is exactly that
// day. The epochs are those of query.Receipt.Verify.
func (r *Report) Verify(known *protocol.Epochs, currency payment.Currency) (*payment.Day, *protocol.Epochs, error) {
	entry, epochs, err := r.Receipt.Verify(known)
	if err != nil {
		return nil, nil, err
	}
	var instruction payment.Instruction
	data, hexError := hex.DecodeString(r.Data)
	day, dayError := payment.DecodeDay(data)
	result, resultError := payment.DecodeResult(entry.Result)
	if errors.Join(hexError, dayError, resultError, instruction.Decode(entry.Instruction)) != nil ||
		instruction.Kind != payment.KindReadDay || !day.IsClosed || result.Digest != day.GetDigest() {
		return nil, nil, errors.New("the signatures do not attest data as a closed business day")
	}
	if !query.HaveEqualJSON(r.Day, describeDay(day, currency)) {
		return nil, nil, errors.New("day differs from the signed data")
	}
	return day, epochs, nil
}

// flowSum sums the flows that a member sent, at index 0, and received, at index 1.
type flowSum struct {
	counts  [2]uint64
	amounts [2]big.Int
}

func (s *flowSum) addFlow(direction int, flow *payment.Flow) {
	s.counts[direction] += flow.Count
	s.amounts[direction].Add(&s.amounts[direction], flow.GetAmount())
}

func (s *flowSum) describePosition(member int, currency payment.Currency) Position {
	return Position{
		Member: member, Net: currency.FormatSum(new(big.Int).Sub(&s.amounts[1], &s.amounts[0])),
		Sent: &Turnover{s.counts[0], currency.FormatSum(&s.amounts[0])}, Received: &Turnover{s.counts[1], currency.FormatSum(&s.amounts[1])},
	}
}

func describeDay(day *payment.Day, currency payment.Currency) Day {
	totals, pairs := make([]flowSum, len(day.Members)), make([]map[int]*flowSum, len(day.Members))
	for member := range pairs {
		pairs[member] = map[int]*flowSum{}
	}
	for _, flow := range day.Flows {
		for direction, member := range [...]int{flow.Payer, flow.Payee} {
			counterparty := flow.Payer + flow.Payee - member
			pairs[member][counterparty] = cmp.Or(pairs[member][counterparty], &flowSum{})
			pairs[member][counterparty].addFlow(direction, &flow)
			totals[member].addFlow(direction, &flow)
		}
	}
	described := Day{
		Date: day.Date, FirstSequence: day.FirstSequence, LastSequence: day.LastSequence, CloseTime: time.Unix(0, day.CloseTime).UTC(), Currency: currency.Code,
	}
	for index, m := range day.Members {
		member := Member{
			OpeningBalance: currency.FormatAmount(m.Opening), ClosingBalance: currency.FormatAmount(m.Closing), Reassigned: currency.FormatAmount(m.Reassigned),
			Funded: Turnover{m.Funded.Count, currency.FormatSum(m.Funded.GetAmount())}, Defunded: Turnover{m.Defunded.Count, currency.FormatSum(m.Defunded.GetAmount())},
			Position: Position{Member: day.GetMemberNumber(index), Net: currency.FormatSum(m.GetNetPosition())},
		}
		if day.HasFlows {
			member.Position, member.Counterparties = totals[index].describePosition(day.GetMemberNumber(index), currency), []Position{}
		}
		for _, counterparty := range slices.Sorted(maps.Keys(pairs[index])) {
			member.Counterparties = append(member.Counterparties, pairs[index][counterparty].describePosition(day.GetMemberNumber(counterparty), currency))
		}
		// A participant's day has no balances of the others.
		isCounterpartyOnly := len(day.MemberNumbers) == 2 && index == 1
		if !isCounterpartyOnly {
			described.Members = append(described.Members, member)
		}
	}
	return described
}
