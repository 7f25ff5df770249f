package submitter

import (
	"cmp"
	"context"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// pinBusinessDay keeps a batch in order if it is sent to a second payer after a day has closed. The close would admit
// rows that the first payer refused before it executed later ones: a future date, and a duplicate whose holder has
// expired. So one ordered read decides both beforehand. records is the result of findAsStandby.
func (s *Submitter) pinBusinessDay(ctx context.Context, instructions []*instruction, records []*outgoingindex.Record, outcomes []Outcome) error {
	origin, dependsOnDay := getOrigin(ctx), false
	var knownDay payment.Date
	s.updateState(func() { knownDay = max(s.latestDay, s.reconciled.Today) })
	for index, current := range instructions[:max(len(instructions)-1, 0)] {
		dependsOnDay = dependsOnDay || outcomes[index].State == StateAbsent &&
			(origin.BusinessDay == 0 && current.date > knownDay || records != nil && current.conflictsWithDated(records[index]))
	}
	if !dependsOnDay {
		return nil
	}
	answers, err := s.submitToPayer(ctx, decodeInstructions([][]byte{payment.AppendReadPayer(nil)}))
	if err != nil {
		return err
	}
	calendar, err := payment.DecodeResult(answers[0].Record.Result)
	if err != nil {
		return err
	}
	s.updateState(func() { s.latestDay = max(s.latestDay, calendar.Today) })
	origin.BusinessDay = cmp.Or(origin.BusinessDay, calendar.Today)
	if LacksPin(ctx) && slices.ContainsFunc(instructions, func(current *instruction) bool { return current.date > calendar.Today }) {
		return PinBatch(ctx, calendar.Today, answers[0].Record.Sequence)
	}
	for index, record := range records {
		if instructions[index].conflictsWithDated(record) && GetPartition(record) >= calendar.Cutoff {
			outcomes[index] = instructions[index].getOutcome(record, false, calendar.Cutoff)
		}
	}
	return nil
}

// LacksPin reports whether the caller in ctx can keep the result of PinBatch, and has none yet.
func LacksPin(ctx context.Context) bool {
	origin := getOrigin(ctx)
	return origin.Token != nil && origin.BatchSequence != nil && *origin.BatchSequence == 0
}

// PinBatch returns the FencedError that gives today, sequence and predecessors to a caller that LacksPin. It precedes the execution of a
// batch with a row that is refused now but may be admitted later. After a lost answer, the retry would otherwise execute
// that row after later ones.
func PinBatch(ctx context.Context, today payment.Date, sequence protocol.Sequence, predecessors ...protocol.MemberID) error {
	origin := getOrigin(ctx)
	for _, member := range predecessors {
		origin.BatchPredecessors.SetBit(&origin.BatchPredecessors, int(member), 1)
	}
	origin.BusinessDay, origin.BatchSequence = cmp.Or(origin.BusinessDay, today), &sequence
	return RequestResend(ctx, false)
}

// RequestResend returns the FencedError that makes the caller in ctx, which has a token, send its call again.
func RequestResend(ctx context.Context, mayHaveExecuted bool) error {
	return &FencedError{NextToken: *getOrigin(ctx).Token, MayHaveExecuted: mayHaveExecuted, IsResendRequest: true}
}

// IsAfterPin reports whether PinBatch has pinned the call of ctx to a block before sequence.
func IsAfterPin(ctx context.Context, sequence protocol.Sequence) bool {
	pinned := getOrigin(ctx).BatchSequence
	return pinned != nil && *pinned != 0 && sequence > *pinned
}

// IsInheritedAfterPin reports whether PinBatch has pinned the call of ctx before the member got the accounts of predecessor.
func IsInheritedAfterPin(ctx context.Context, predecessor int) bool {
	origin := getOrigin(ctx)
	return origin.BatchSequence != nil && *origin.BatchSequence != 0 && origin.BatchPredecessors.Bit(predecessor) == 0
}

// IsAfterPinnedDay reports whether Origin.BusinessDay of the call of ctx refuses date.
func IsAfterPinnedDay(ctx context.Context, date payment.Date) bool {
	pinned := getOrigin(ctx).BusinessDay
	return pinned != 0 && date > pinned
}
