package submitter

import (
	"cmp"
	"context"

	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/payment"
)

// pinBusinessDay keeps a batch in order if it is sent to a second payer after a day has closed. The close would admit
// rows that the first payer refused before it executed later ones: a future date, and a duplicate whose holder has
// expired. So one ordered read decides both beforehand. records is the result of findAsStandby.
func (s *Submitter) pinBusinessDay(ctx context.Context, instructions []*instruction, records []*outbox.Record, outcomes []Outcome) error {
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
	for index, record := range records {
		if instructions[index].conflictsWithDated(record) && GetPartition(record) >= calendar.Cutoff {
			outcomes[index] = instructions[index].getOutcome(record, false, calendar.Cutoff)
		}
	}
	return nil
}
