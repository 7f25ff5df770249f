// Package statement writes one member's debits and credits of a business day, with the sum of its balances
// before and after them. docs/integrating/statements.md describes the formats.
package statement

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"mirova.example/viewsync/internal/payments/api"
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
	// Opener holds the keys of Member.
	Opener payment.Opener
	// Cursor, unless it is empty, selects the rest of a statement that was interrupted.
	Cursor string
	// HasCursorLines adds a line with a cursor to each write.
	HasCursorLines bool
	// lacksReturnWarning, which parseCursor sets, means that v0.5.0 has written a header without that column.
	lacksReturnWarning bool
}

// summary is what the ledger says about a statement, without its entries.
type summary struct {
	Request
	remainder
	// openingBalance and reassignedCredit are unknown in a resumed statement, which does not need them.
	openingBalance, reassignedCredit int64
	returnChecker                    *ReturnChecker
}

// newSummary returns the summary of a closed day. That of the open day lacks its end and its closing balance.
//
// A reassignment has no position. Its credit comes first and its debit last, so that no balance is negative.
func newSummary(request Request, day *payment.Day) *summary {
	balances := day.GetMember(int(request.Member))
	credit := max(balances.Reassigned, 0)
	return &summary{Request: request, openingBalance: balances.Opening, reassignedCredit: credit, remainder: remainder{
		date: day.Date, isClosed: day.IsClosed,
		next: api.Position{Sequence: protocol.Sequence(day.FirstSequence)}, end: api.Position{Sequence: protocol.Sequence(day.LastSequence + 1)},
		balance: balances.Opening + credit, reassignedDebit: max(-balances.Reassigned, 0), closingBalance: balances.Closing,
	}}
}

// splitReassignment separates the credit and the debit of a member that got accounts and lost them on one day, for which
// the ledger has one net value. The debit comes last, so maxReassigned, the maximum of that value, is the credit.
// Only an audit needs this, since replicas do not answer a former member.
func (s *summary) splitReassignment(maxReassigned int64) {
	netted := max(maxReassigned-s.reassignedCredit, 0)
	s.reassignedCredit, s.reassignedDebit, s.balance = s.reassignedCredit+netted, s.reassignedDebit+netted, s.balance+netted
}

// encoder writes parts of a statement in one format.
type encoder interface {
	writeOpening() error
	writeBooking(booked *booking, balanceAfter int64) error
	writeCursor(cursor string) error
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

// entryLister calls emit with the entries that book money for the member, in order. They include all in the
// blocks before next. Their bytes stay valid.
type entryLister func(ctx context.Context, emit func(entries []query.Entry, next protocol.Sequence) error) error

// chunk holds consecutive entries of a statement, and what follows them.
type chunk struct {
	balanceBefore int64
	entries       []query.Entry
	// returnWarnings holds each warning by the index of its entry.
	returnWarnings map[int]string
	rest           remainder
}

type formattedChunk struct {
	text []byte
	rest remainder
}

func (s *summary) formatChunk(next chunk) (formattedChunk, error) {
	text, err := s.encodePart(func(formatted encoder) (err error) {
		decoder, balance := entryDecoder{member: s.Member}, next.balanceBefore
		var current booking
		for index := 0; index < len(next.entries) && err == nil; index++ {
			decoder.decodeEntry(&next.entries[index])
			if decoder.instruction.Envelope.State == payment.EnvelopeSealed {
				if err := s.Opener.OpenEnvelope(next.entries[index].Instruction, &decoder.instruction); err != nil {
					return err
				}
			}
			if current = decoder.copyBooking(&next.entries[index]); current.debtorMember == int(s.Member) {
				balance -= current.Amount
				err = formatted.writeBooking(&current, balance)
			}
			if current.creditorMember == int(s.Member) && err == nil {
				current.isCredit, balance = true, balance+current.Amount
				current.returnWarning = next.returnWarnings[index]
				err = formatted.writeBooking(&current, balance)
			}
		}
		return err
	})
	return formattedChunk{text, next.rest}, err
}

// listChunks divides the entries of s.remainder into chunks, and returns the balance after them.
func (s *summary) listChunks(ctx context.Context, listEntries entryLister, emit func(chunk) error) (int64, error) {
	decoder, current, startTime := entryDecoder{member: s.Member}, chunk{balanceBefore: s.balance, returnWarnings: map[int]string{}, rest: s.remainder}, time.Now()
	rest := &current.rest
	emitChunk := func() error {
		full := current
		current.balanceBefore, current.entries, startTime = rest.balance, make([]query.Entry, 0, chunkEntryCount), time.Now()
		current.returnWarnings = map[int]string{}
		return emit(full)
	}
	if err := listEntries(ctx, func(entries []query.Entry, next protocol.Sequence) error {
		s.returnChecker.SetPage(entries)
		for index := range entries {
			entry := &entries[index]
			position := api.Position{Sequence: entry.Sequence, Index: entry.Index}
			if position.Precedes(rest.next) || !position.Precedes(rest.end) {
				continue
			}
			if !decoder.decodeEntry(entry) {
				return fmt.Errorf("the entry at sequence %d, index %d books nothing for member %d", entry.Sequence, entry.Index, s.Member)
			}
			rest.next, rest.balance = position.GetNext(), rest.balance+decoder.getBalanceChange()
			if decoder.isReceivedReturn() {
				current.returnWarnings[len(current.entries)] = s.returnChecker.CheckEntry(ctx, *entry)
			}
			if current.entries = append(current.entries, *entry); len(current.entries) == chunkEntryCount {
				if err := emitChunk(); err != nil {
					return err
				}
			}
		}
		if rest.next.Sequence < next {
			rest.next = api.Position{Sequence: next}
		}
		if time.Since(startTime) < maxOutputDelay {
			return nil
		}
		return emitChunk()
	}); err != nil {
		return 0, err
	}
	return rest.balance, emitChunk()
}

// writeStatement ends the statement only if the entries lead to the closing balance.
func (s *summary) writeStatement(ctx context.Context, output io.Writer, listEntries entryLister) error {
	parts := &partWriter{summary: s, output: output, writeTime: time.Now(), writtenCursor: s.Cursor}
	if s.Cursor == "" {
		if err := parts.appendPart(func(formatted encoder) error {
			return cmp.Or(formatted.writeOpening(), writeReassignment(formatted, s.reassignedCredit, true, s.balance))
		}); err != nil {
			return err
		}
	}
	var balance int64
	if err := pipeline.Map(ctx, chunkQueueLength, func(ctx context.Context, emit func(chunk) error) (err error) {
		balance, err = s.listChunks(ctx, listEntries, emit)
		return err
	}, s.formatChunk, parts.writeChunk); err != nil {
		return parts.describeFailure(err)
	}
	if balance -= s.reassignedDebit; balance != s.closingBalance {
		return fmt.Errorf("the entries of %s lead to a balance of %s, but the ledger has %s; try again, then delete data/%s and run \"viewsync verify\"",
			s.date, s.Currency.FormatAmount(balance), s.Currency.FormatAmount(s.closingBalance), indexDirectoryName)
	}
	if err := parts.appendPart(func(formatted encoder) error {
		return cmp.Or(writeReassignment(formatted, s.reassignedDebit, false, balance), formatted.writeClosing())
	}); err != nil {
		return err
	}
	return parts.flushBuffer("")
}
