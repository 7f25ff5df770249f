package outgoingindex

import (
	"errors"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

var errLacksSubjectKeys = errors.New("an earlier release has indexed the outbox, and its keys are not yet complete")

// RecordedRefusal is a refusal with its position.
type RecordedRefusal struct {
	payment.Refusal
	Sequence protocol.Sequence
	Index    uint32
}

// Match is what the outbox holds about one subject.
type Match struct {
	// Holder is the payment or cancellation that has used up the identifier, or nil. A record with the exact
	// spelling of a payment ID takes precedence over one with the same payment.CleanPaymentID. A payment that was
	// reserved has its final outcome, if the outbox holds that.
	Holder *Record
	// LatestRefusal is the block of the subject's latest refusal, or 0.
	LatestRefusal protocol.Sequence
	// Refusals holds, in order of position, those that have a reason and follow the block refusalsAfter of Find.
	Refusals []RecordedRefusal

	// isHolderExact and isHolderDated describe Holder.
	isHolderExact, isHolderDated bool
}

// Find returns a Match for each subject. Equal subjects share one probe of the index, and one Match.Refusals, which is
// empty if refusalsAfter is 0. Find reads in parallel, so one call with many subjects is faster than many calls.
func (o *Outbox) Find(subjects []payment.Subject, refusalsAfter protocol.Sequence) ([]Match, error) {
	if o.LacksSubjectKeys() {
		return nil, errLacksSubjectKeys
	}
	distinctIndexes := make(map[payment.Subject]int, len(subjects))
	distinctSubjects := make([]payment.Subject, 0, len(subjects))
	for _, subject := range subjects {
		if _, isListed := distinctIndexes[subject]; !isListed {
			distinctIndexes[subject] = len(distinctSubjects)
			distinctSubjects = append(distinctSubjects, subject)
		}
	}
	distinctMatches, err := o.findDistinct(distinctSubjects, refusalsAfter)
	if err != nil || len(distinctSubjects) == len(subjects) {
		return distinctMatches, err
	}
	matches := make([]Match, len(subjects))
	for index, subject := range subjects {
		matches[index] = distinctMatches[distinctIndexes[subject]]
	}
	return matches, nil
}

func (o *Outbox) findDistinct(subjects []payment.Subject, refusalsAfter protocol.Sequence) ([]Match, error) {
	keys := make([]string, len(subjects))
	for index, subject := range subjects {
		keys[index] = getSubjectKey(subject)
	}
	matches := make([]Match, len(subjects))
	err := o.store.Load().FindWithSeries(keys, getRefusalKey, func(index int, value []byte) (endsSeries bool) {
		record, recordKeys, _ := decodeWithIdentifiers(value) // The store has decoded it with listKeys.
		switch {
		case !recordKeys.hasSubject(subjects[index]):
			return false
		case recordKeys.refusal == nil:
			matches[index].addTransfer(&record, &recordKeys, subjects[index])
			return false
		}
		return matches[index].addRefusal(RecordedRefusal{*recordKeys.refusal, record.Sequence, record.Index}, refusalsAfter)
	})
	if err != nil {
		return nil, err
	}
	var reserved []**Record
	for index := range matches {
		slices.SortFunc(matches[index].Refusals, compareRefusals)
		if matches[index].Holder.IsReserved() {
			reserved = append(reserved, &matches[index].Holder)
		}
	}
	return matches, o.ApplyOutcomes(reserved)
}

func compareRefusals(first, second RecordedRefusal) int {
	position := Record{Sequence: first.Sequence, Index: first.Index}
	return position.comparePosition(second.Sequence, second.Index)
}

func (keys *identifiers) hasSubject(subject payment.Subject) bool {
	if keys.refusal != nil {
		return keys.refusal.Subject.Kind == subject.Kind && getSubjectKey(keys.refusal.Subject) == getSubjectKey(subject)
	}
	switch subject.Kind {
	case payment.SubjectPaymentID:
		return keys.paymentID == subject.Text || payment.CleanPaymentID(keys.paymentID) == getSubjectKey(subject)
	case payment.SubjectUETR:
		return keys.uetr == subject.Text
	default:
		return false
	}
}

// addTransfer makes record the holder of subject if it takes precedence. Among equal spellings, the holder is
// the first undated record, which never expires, or else the last record: the earlier ones had expired.
func (m *Match) addTransfer(record *Record, keys *identifiers, subject payment.Subject) {
	isExact := subject.Kind != payment.SubjectPaymentID || keys.paymentID == subject.Text
	var takesPrecedence bool
	switch {
	case m.Holder == nil:
		takesPrecedence = true
	case isExact != m.isHolderExact:
		takesPrecedence = isExact
	case keys.isDated != m.isHolderDated:
		takesPrecedence = !keys.isDated
	default:
		isLater := record.comparePosition(m.Holder.Sequence, m.Holder.Index) > 0
		takesPrecedence = isLater == keys.isDated
	}
	if takesPrecedence {
		m.Holder = record
		m.isHolderExact = isExact
		m.isHolderDated = keys.isDated
	}
}

// addRefusal reports whether no earlier refusal can change m.
func (m *Match) addRefusal(refusal RecordedRefusal, refusalsAfter protocol.Sequence) (isComplete bool) {
	m.LatestRefusal = max(m.LatestRefusal, refusal.Sequence)
	if refusalsAfter == 0 || refusal.Sequence <= refusalsAfter {
		return true
	}
	if refusal.Reason != payment.ReasonNone {
		m.Refusals = append(m.Refusals, refusal)
	}
	return false
}

// ListByID returns every transfer with exactly paymentID. Under protocol version 1, a member's client key could
// use an ID that was in use.
func (o *Outbox) ListByID(paymentID string) (records []*Record, _ error) {
	values, err := o.store.Load().Find([]string{paymentID})
	if err != nil {
		return nil, err
	}
	for _, value := range values[0] {
		record, keys, _ := decodeWithIdentifiers(value) // The store has decoded it with listKeys.
		if keys.paymentID == paymentID {
			records = append(records, &record)
		}
	}
	return records, nil
}
