package statement

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/tools/audit"
	"mirova.example/viewsync/payment"
)

// ErrNoCurrentDay refuses payment.CurrentDay where no replica runs.
var ErrNoCurrentDay = errors.New("stored history has no current day; give the date as YYYY-MM-DD")

// AuditSource reads a statement by auditing stored history, so it needs no running replica and trusts no file.
type AuditSource struct {
	Replica audit.Replica
	// Verify is (*audit.Replica).VerifyAfterGaps or (*audit.Replica).VerifyArchive.
	Verify func(*audit.Replica, context.Context, application.Application) (*audit.Report, error)
	Ledger *ledger.Ledger
}

// WriteStatement writes the statement of request once the audit has passed. Until then, it keeps the entries
// in a temporary file.
func (s *AuditSource) WriteStatement(ctx context.Context, output io.Writer, request Request) error {
	if request.Date == payment.CurrentDay {
		return ErrNoCurrentDay
	}
	spool, err := os.CreateTemp("", "viewsync-statement-")
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil { // No payment data outlives the process.
		return err
	}
	described, err := s.auditDay(ctx, request, bufio.NewWriterSize(spool, bufferSize))
	if err != nil {
		return err
	}
	if _, err := spool.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return described.writeStatement(ctx, output, func(_ context.Context, emit func([]query.Entry, protocol.Sequence) error) error {
		for decoder := gob.NewDecoder(bufio.NewReaderSize(spool, bufferSize)); ; {
			var entry query.Entry
			err := decoder.Decode(&entry)
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err == nil {
				err = emit([]query.Entry{entry}, entry.Sequence)
			}
			if err != nil {
				return err
			}
		}
	})
}

func (s *AuditSource) auditDay(ctx context.Context, request Request, spool *bufio.Writer) (*summary, error) {
	replica, encoder, decoder := s.Replica, gob.NewEncoder(spool), entryDecoder{member: request.Member}
	var entries []query.Entry
	var maxReassigned int64
	history := newAuditedHistory(s.Ledger, request.Member)
	replica.OnExecuted = func(block *protocol.FullBlock, results protocol.BlockResults) (err error) {
		isOfDay := s.Ledger.IsBlockOfDay(uint64(block.Block.Sequence), request.Date)
		if !isOfDay && !history.isWithinWindow(block.Block.Sequence, request.Date) {
			return nil
		}
		entries, err = query.AppendBlockEntries(entries[:0], block, results)
		if err == nil {
			history.addBlock(block.Block.Sequence, entries, isOfDay)
		}
		if !isOfDay {
			return nil // An unreadable earlier block only leaves returns unchecked.
		}
		maxReassigned = max(maxReassigned, s.Ledger.GetDay(request.Date).GetMember(int(request.Member)).Reassigned)
		for index := 0; index < len(entries) && err == nil; index++ {
			if decoder.decodeEntry(&entries[index]) {
				err = encoder.Encode(&entries[index])
			}
		}
		return err
	}
	report, err := s.Verify(&replica, ctx, s.Ledger)
	if err != nil {
		return nil, err
	}
	day, err := ResolveDay(request.Genesis, s.Ledger.GetDay(request.Date), request.Date)
	if lastSkipped := uint64(report.LastSkipped); lastSkipped > 0 && (report.LastSkipped == report.LastSequence || err == nil && day.FirstSequence <= lastSkipped) {
		return nil, fmt.Errorf("blocks 1 to %d cannot be read in full because archive files are absent or the backfill has not ended; complete the history, or ask the gateway", lastSkipped)
	}
	if err != nil {
		return nil, err
	}
	described := newSummary(request, day)
	described.returnChecker = newReturnChecker(history, request.Member, request.Opener)
	described.splitReassignment(maxReassigned)
	if !day.IsClosed {
		if member := int(request.Member); member >= len(day.Members) || day.GetMemberNumber(member) != member {
			return nil, fmt.Errorf("the history ends at block %d, before member %d joined; complete the history, or ask the gateway", report.LastSequence, member)
		}
		answer, queryError := s.Ledger.Query(application.Context{Member: int(request.Member)}, payment.AppendReadDay(nil, payment.CurrentDay))
		current, decodeError := payment.DecodeResult(answer)
		described.closingBalance, described.end.Sequence, err = current.Balance, report.LastSequence+1, errors.Join(queryError, decodeError)
	}
	return described, errors.Join(err, spool.Flush())
}
