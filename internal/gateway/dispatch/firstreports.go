package dispatch

import "mirova.example/viewsync/payment"

// FirstReports holds the IDs of the payments that a request has executed in a run that ended without outcomes. Its next run
// finds them in the outbox, and would report them as repeats. The zero value is empty.
type FirstReports struct{ paymentIDs map[string]bool }

// addFinished takes the outcome of each of operations that has one. It does nothing if f is nil.
func (f *FirstReports) addFinished(q *queue, operations []*operation, requester *group) {
	for index, current := range operations {
		if f == nil || current.kind != payment.KindTransfer || q.getUnfinishedSignal(operations[index:index+1]) != nil {
			continue
		}
		// An operation of a withdrawn group is finished without a record.
		if current.record.Sequence != 0 && current.takeOutcome(requester).State == StateExecuted {
			if f.paymentIDs == nil {
				f.paymentIDs = map[string]bool{}
			}
			f.paymentIDs[current.subjects[0].Text] = true
		}
	}
}

// RestoreStates gives StateExecuted to the first repeat of each payment in f. paymentIDs has the ID of each of outcomes.
func (f *FirstReports) RestoreStates(paymentIDs []string, outcomes []Outcome) {
	for index := 0; len(f.paymentIDs) > 0 && index < len(outcomes); index++ {
		if outcomes[index].State == StateRepeated && f.paymentIDs[paymentIDs[index]] {
			outcomes[index].State = StateExecuted
			delete(f.paymentIDs, paymentIDs[index])
		}
	}
}
