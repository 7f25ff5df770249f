package submitter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	historyPageTimeout = 20 * time.Second
	// The delay between sessions doubles while they keep failing early. It is random, so that two
	// gateways that fence each other both make progress.
	minRestartDelay = 20 * time.Millisecond
	maxRestartDelay = 2 * time.Second
)

// Run serves submissions until ctx ends, then closes the outbox.
func (s *Submitter) Run(ctx context.Context) error {
	for delay := minRestartDelay; ; delay = min(2*delay, maxRestartDelay) {
		select {
		case <-s.demand:
		case <-ctx.Done():
			return s.closeOutbox()
		}
		startTime := time.Now()
		err := s.runSession(ctx)
		s.endEpoch(err)
		if ctx.Err() != nil {
			return s.closeOutbox()
		}
		s.config.Logger.Warn("gateway session ended", "error", err)
		if errors.Is(err, outbox.ErrUnusable) {
			if err := s.outbox.Reset(ctx); err != nil {
				s.config.Logger.Error("cannot reset the outbox", "error", err)
			}
		}
		if time.Since(startTime) > maxRestartDelay {
			delay = minRestartDelay
		}
		if wait.Sleep(ctx, delay/2+rand.N(delay/2)) != nil {
			return s.closeOutbox()
		}
	}
}

func (s *Submitter) closeOutbox() error {
	if s.outbox == nil {
		return nil
	}
	return s.outbox.Close()
}

func (s *Submitter) endEpoch(failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.epoch.ended)
	s.epoch, s.lastFailure = newEpoch(), failure
	if len(s.queue) > 0 {
		sendIfEmpty(s.demand, struct{}{})
	}
}

// runSession always returns an error: the reason why the session ended.
func (s *Submitter) runSession(ctx context.Context) error {
	if s.outbox == nil {
		opened, err := s.config.OpenOutbox(ctx)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.outbox = opened
		s.mutex.Unlock()
	}
	connection, err := s.config.Connect()
	if err != nil {
		return err
	}
	session, err := connection.OpenSession(ctx, client.SessionOptions{Fence: true})
	if err != nil {
		return fmt.Errorf("commit a fence: %w", err)
	}
	defer session.Close()
	close(s.epoch.fenced)
	if err := s.reconcileOutbox(ctx, session.Registration()); err != nil {
		return err
	}
	close(s.epoch.ready)
	return (&dispatcher{Submitter: s, session: session}).run(ctx)
}

// reconcileOutbox records every payment before the fence. History is read backwards, and the
// unread ranges are stored with each page, so an interrupted rebuild resumes.
func (s *Submitter) reconcileOutbox(ctx context.Context, fence client.Registration) error {
	lastExecuted, progress := protocol.Sequence(fence.PreviousSequence), s.outbox.GetProgress()
	if progress.Cursor > lastExecuted {
		return fmt.Errorf("the outbox reaches block %d, but the gateway key last executed in block %d: it is from another history",
			progress.Cursor, lastExecuted)
	}
	gaps := slices.Clone(progress.Gaps)
	if progress.Cursor < lastExecuted {
		gaps = append(gaps, outbox.Gap{After: progress.Cursor, Last: lastExecuted})
	}
	reader := s.config.Reader.NewKeyReader(s.config.Key, protocol.Sequence(fence.Sequence))
	startTime, paymentCount := time.Now(), 0
	for len(gaps) > 0 {
		gap := &gaps[len(gaps)-1]
		entries, next, err := readPayments(ctx, reader, *gap)
		if err != nil {
			return err
		}
		if gap.Last = next; gap.Last <= gap.After {
			gaps = gaps[:len(gaps)-1]
		}
		if err := s.outbox.Commit(entries, outbox.Progress{Cursor: lastExecuted, Gaps: slices.Clone(gaps)}); err != nil {
			return err
		}
		paymentCount += len(entries)
	}
	s.config.Logger.Info("gateway reconciled its outbox", "after_sequence", progress.Cursor, "last_sequence", lastExecuted,
		"payments_read", paymentCount, "duration", time.Since(startTime))
	return nil
}

func readPayments(ctx context.Context, reader *query.KeyReader, gap outbox.Gap) (entries []*outbox.Record, next protocol.Sequence, err error) {
	ctx, cancel := context.WithTimeout(ctx, historyPageTimeout)
	defer cancel()
	history, err := reader.ReadPage(ctx, gap.After+1, gap.Last)
	if err != nil {
		return nil, 0, err
	}
	var instruction payment.Instruction
	for _, entry := range history.Entries {
		if instruction.Decode(entry.Instruction) == nil && instruction.Kind == payment.KindTransfer {
			entries = append(entries, &outbox.Record{
				Sequence: entry.Sequence, Index: entry.Index, Instruction: entry.Instruction, Result: entry.Result,
			})
		}
	}
	return entries, history.Next, nil
}
