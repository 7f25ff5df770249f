// Package statement writes one member's debits and credits of a business day, with the sum of its balances
// before and after them. docs/statements.md describes the formats.
package statement

import (
	"bufio"
	"fmt"
	"io"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// Format is the syntax of a statement.
type Format string

// The formats.
const (
	FormatCSV     Format = "csv"
	FormatCamt053 Format = "camt.053"
)

const bufferSize = 64 << 10

// ParseFormat returns the format with name.
func ParseFormat(name string) (Format, error) {
	if format := Format(name); format == FormatCSV || format == FormatCamt053 {
		return format, nil
	}
	return "", fmt.Errorf("format is %.40q, expected %s or %s", name, FormatCSV, FormatCamt053)
}

// Request selects a statement.
type Request struct {
	// Genesis is the cluster's first committee.
	Genesis  *protocol.Committee
	Currency payment.Currency
	Member   protocol.MemberID
	Date     payment.Date
	Format   Format
}

// summary is what the ledger says about a statement, without its entries.
type summary struct {
	Request
	payment.MemberDay
	isClosed     bool
	lastSequence protocol.Sequence
}

func newSummary(request Request, day *payment.Day) *summary {
	request.Date = day.Date
	s := &summary{Request: request, isClosed: day.IsClosed, lastSequence: protocol.Sequence(day.LastSequence)}
	if int(request.Member) < len(day.Members) { // It may have joined later.
		s.MemberDay = day.Members[request.Member]
	}
	return s
}

// encoder writes one format. Its output keeps the first error, which each later call returns.
type encoder interface {
	writeOpening() error
	writeBooking(booked *booking, balanceAfter int64) error
	writeClosing() error
}

// entryLister calls emit with each entry that books money for the member, in order.
type entryLister func(emit func(*query.Entry) error) error

// writeStatement writes the closing balance only if the entries lead to it.
func (s *summary) writeStatement(output io.Writer, listEntries entryLister) error {
	formatted := encoder(newCSVEncoder(s, output))
	if s.Format == FormatCamt053 {
		formatted = &camtEncoder{summary: s, xmlWriter: xmlWriter{output: bufio.NewWriterSize(output, bufferSize)}}
	}
	if err := formatted.writeOpening(); err != nil {
		return err
	}
	balance := s.Opening
	var current booking
	writeSide := func(isBooked, isCredit bool) error {
		if !isBooked {
			return nil
		}
		if current.isCredit = isCredit; isCredit {
			balance += current.Amount
		} else {
			balance -= current.Amount
		}
		return formatted.writeBooking(&current, balance)
	}
	// A reassignment has no position. Its credit comes first and its debit last, so that no balance is negative.
	current = newReassignment(s.Reassigned)
	if err := writeSide(s.Reassigned > 0, true); err != nil {
		return err
	}
	decoder := entryDecoder{member: s.Member}
	if err := listEntries(func(entry *query.Entry) error {
		if !decoder.decodeEntry(entry) {
			return fmt.Errorf("the entry at sequence %d, index %d books nothing for member %d", entry.Sequence, entry.Index, s.Member)
		}
		current = decoder.copyBooking(entry)
		if err := writeSide(current.debtorMember == int(s.Member), false); err != nil {
			return err
		}
		return writeSide(current.creditorMember == int(s.Member), true)
	}); err != nil {
		return fmt.Errorf("the statement is incomplete: %w", err)
	}
	current = newReassignment(-s.Reassigned)
	if err := writeSide(s.Reassigned < 0, false); err != nil {
		return err
	}
	if balance != s.Closing {
		return fmt.Errorf("the entries of %s lead to a balance of %s, but the ledger has %s; try again, then delete data/%s and run \"viewsync verify\"",
			s.Date, s.Currency.FormatAmount(balance), s.Currency.FormatAmount(s.Closing), indexFileName)
	}
	return formatted.writeClosing()
}
