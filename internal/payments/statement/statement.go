// Package statement writes one member's debits and credits of a business day, with the sum of its balances
// before and after them. docs/statements.md describes the formats.
package statement

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/pipeline"
	"mirova.example/viewsync/payment"
)

// Format is the syntax of a statement.
type Format string

// The formats.
const (
	FormatCSV     Format = "csv"
	FormatCamt053 Format = "camt.053"
)

const (
	bufferSize = 64 << 10
	// Chunks of entries are formatted concurrently, and written in order.
	chunkEntryCount  = 512
	chunkQueueLength = 6
)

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

// encoder writes parts of a statement in one format.
type encoder interface {
	writeOpening() error
	writeBooking(booked *booking, balanceAfter int64) error
	writeClosing() error
	flushOutput() error
}

// encodePart returns what write writes.
func (s *summary) encodePart(write func(encoder) error) ([]byte, error) {
	var part bytes.Buffer
	var formatted encoder
	if s.Format == FormatCamt053 {
		formatted = newCamtEncoder(s, &part)
	} else {
		formatted = newCSVEncoder(s, &part)
	}
	err := cmp.Or(write(formatted), formatted.flushOutput())
	return part.Bytes(), err
}

// entryLister calls emit with each entry that books money for the member, in order. Its bytes stay valid.
type entryLister func(ctx context.Context, emit func(*query.Entry) error) error

// chunk holds consecutive entries of a statement.
type chunk struct {
	balanceBefore int64
	entries       []query.Entry
}

func (s *summary) encodeChunk(next chunk) ([]byte, error) {
	return s.encodePart(func(formatted encoder) (err error) {
		decoder, balance := entryDecoder{member: s.Member}, next.balanceBefore
		var current booking
		for index := 0; index < len(next.entries) && err == nil; index++ {
			decoder.decodeEntry(&next.entries[index])
			if current = decoder.copyBooking(&next.entries[index]); current.debtorMember == int(s.Member) {
				balance -= current.Amount
				err = formatted.writeBooking(&current, balance)
			}
			if current.creditorMember == int(s.Member) && err == nil {
				current.isCredit, balance = true, balance+current.Amount
				err = formatted.writeBooking(&current, balance)
			}
		}
		return err
	})
}

// writeEntries returns the balance after the entries.
func (s *summary) writeEntries(ctx context.Context, output io.Writer, balance int64, listEntries entryLister) (int64, error) {
	err := pipeline.Map(ctx, chunkQueueLength, func(ctx context.Context, emit func(chunk) error) error {
		decoder, next := entryDecoder{member: s.Member}, chunk{balanceBefore: balance}
		if err := listEntries(ctx, func(entry *query.Entry) (err error) {
			if !decoder.decodeEntry(entry) {
				return fmt.Errorf("the entry at sequence %d, index %d books nothing for member %d", entry.Sequence, entry.Index, s.Member)
			}
			if balance, next.entries = balance+decoder.getBalanceChange(), append(next.entries, *entry); len(next.entries) == chunkEntryCount {
				err, next = emit(next), chunk{balance, make([]query.Entry, 0, chunkEntryCount)}
			}
			return err
		}); err != nil {
			return err
		}
		return emit(next)
	}, s.encodeChunk, func(part []byte) error {
		_, err := output.Write(part)
		return err
	})
	return balance, err
}

// writeStatement ends the statement only if the entries lead to the closing balance.
func (s *summary) writeStatement(ctx context.Context, output io.Writer, listEntries entryLister) error {
	buffer := bufio.NewWriterSize(output, bufferSize)
	writePart := func(write func(encoder) error) error {
		part, err := s.encodePart(write)
		if err == nil {
			_, err = buffer.Write(part)
		}
		return err
	}
	// A reassignment has no position. Its credit comes first and its debit last, so that no balance is negative.
	gained, lost := max(s.Reassigned, 0), max(-s.Reassigned, 0)
	if err := writePart(func(formatted encoder) error {
		return cmp.Or(formatted.writeOpening(), writeReassignment(formatted, gained, true, s.Opening+gained))
	}); err != nil {
		return err
	}
	balance, err := s.writeEntries(ctx, buffer, s.Opening+gained, listEntries)
	if err != nil {
		return fmt.Errorf("the statement is incomplete: %w", err)
	}
	if balance -= lost; balance != s.Closing {
		return fmt.Errorf("the entries of %s lead to a balance of %s, but the ledger has %s; try again, then delete data/%s and run \"viewsync verify\"",
			s.Date, s.Currency.FormatAmount(balance), s.Currency.FormatAmount(s.Closing), indexDirectoryName)
	}
	err = writePart(func(formatted encoder) error {
		return cmp.Or(writeReassignment(formatted, lost, false, balance), formatted.writeClosing())
	})
	return cmp.Or(err, buffer.Flush())
}
