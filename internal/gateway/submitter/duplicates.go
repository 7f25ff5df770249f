package submitter

import (
	"cmp"
	"context"
	"slices"

	"mirova.example/viewsync/payment"
)

// FindExpiringDuplicates executes nothing. It returns StateRefused for each encoded payment that is a duplicate now, and
// that the expiry of the holder of its identifier would admit. Its errors are those of Submit.
func (s *Submitter) FindExpiringDuplicates(ctx context.Context, encoded [][]byte) ([]Outcome, error) {
	instructions, outcomes := decodeInstructions(encoded), make([]Outcome, len(encoded))
	for index, record := range s.findAsStandby(ctx, instructions) {
		if record != nil && payment.HasSameContent(record.Instruction, encoded[index]) {
			outcomes[index] = Outcome{State: StateRepeated, Record: record}
		}
	}
	return outcomes, completeOutcomes(ctx, outcomes, instructions, func(ctx context.Context, rest []*instruction) (found []Outcome, _ error) {
		err := s.callPayer(ctx, func(current payer) (err error) {
			if err = checkCaller(ctx); err == nil {
				found, err = current.findExpiringDuplicates(ctx, rest)
			}
			return err
		})
		return found, err
	})
}

func (p *peer) findExpiringDuplicates(ctx context.Context, instructions []*instruction) ([]Outcome, error) {
	call := &forwardedCall{kind: callFindExpiringDuplicates, items: make([][]byte, len(instructions)), businessDay: getOrigin(ctx).BusinessDay}
	for index, current := range instructions {
		call.items[index] = current.data
	}
	return p.forwardCall(ctx, call)
}

func (t *term) findExpiringDuplicates(ctx context.Context, instructions []*instruction) ([]Outcome, error) {
	if err := t.waitForSignal(ctx, t.ready); err != nil {
		return nil, err
	}
	// As in submitInstructions, a call that begins with a new payment and does not fit the queue costs one lookup.
	t.queue.mutex.Lock()
	hasCapacity := t.queue.hasCapacity(instructions, getOrigin(ctx).BusinessDay)
	t.queue.mutex.Unlock()
	if !hasCapacity {
		if records, err := t.findRecords(ctx, instructions[:1]); err != nil || records[0] == nil {
			return nil, cmp.Or(err, ErrOverloaded)
		}
	}
	outcomes, err := t.readExpiringDuplicates(ctx, instructions)
	if err != nil || !slices.ContainsFunc(outcomes, func(outcome Outcome) bool { return outcome.State == StateRefused }) {
		return outcomes, err
	}
	// The ledger may have released the identifiers since the term last learned the cutoff.
	if err := t.waitForConfirmation(ctx); err != nil {
		return nil, err
	}
	return t.readExpiringDuplicates(ctx, instructions)
}

func (t *term) readExpiringDuplicates(ctx context.Context, instructions []*instruction) ([]Outcome, error) {
	outcomes := make([]Outcome, len(instructions))
	records, err := t.findRecords(ctx, instructions)
	for index, record := range records {
		// Any other date has expired by the time that record does.
		if current := instructions[index]; current.conflictsWithDated(record) && (current.date == 0 || current.date > GetPartition(record)) {
			outcomes[index] = Outcome{State: StateRefused, Reason: payment.ReasonDuplicateID}
		}
	}
	return outcomes, err
}
