package dispatch

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/support/wallclock"
	"mirova.example/viewsync/payment"
)

// Isolation says what an error of one row means for the other rows of its submission. The values travel between gateways.
type Isolation uint8

const (
	// IsolationNone fails the whole submission, as a batch needs.
	IsolationNone Isolation = iota
	// IsolationSkip sets Outcome.Failure of the row, and executes the other rows in order.
	IsolationSkip
	// IsolationStop is IsolationSkip in which no row executes after one that fails or is refused. The submission ends with
	// the first row for which that is possible, and has no outcomes for the later rows. They may be submitted again.
	IsolationStop
)

// maxExecutionDelay is the longest timeout of a request. A row that executes later has already been reported as unknown.
const maxExecutionDelay = time.Minute

// withdraw keeps an operation of an unchecked group from being signed.
func (o *operation) withdraw(failure error) {
	o.isWithdrawn = true
	o.failure = failure
}

// checkIsolatedGroup is the part of checkGroup that follows the read of histories, unless the attempt has IsolationNone.
func (t *Term) checkIsolatedGroup(added *group, operations []*operation, histories []rowHistory) {
	if err := t.refreshBlockTime(added.operations); err != nil {
		t.queue.withdrawGroup(added, err)
		return
	}
	for index, candidate := range added.operations {
		if err := t.checkIsolatedOperation(candidate, &histories[index]); err != nil {
			candidate.withdraw(err)
		}
	}
	if err := t.sealEachOperation(added.operations); err != nil {
		t.queue.withdrawGroup(added, err)
		return
	}
	if added.attempt.Isolation == IsolationStop {
		t.truncateGroup(added, operations)
	}
	acceptedRows := make([]*Row, 0, len(added.operations))
	for _, candidate := range added.operations {
		if !candidate.isWithdrawn {
			acceptedRows = append(acceptedRows, candidate.Row)
		}
	}
	t.resends.endWaits(acceptedRows, wallclock.GetMonotonicTime())
	t.queue.acceptGroup(added)
}

func (t *Term) checkIsolatedOperation(candidate *operation, history *rowHistory) error {
	if err := t.checkFieldsByLatestBlock(candidate); err != nil || !candidate.mayExecute() {
		return err
	}
	attempt := &candidate.group.attempt
	stale := t.checkToken(attempt, candidate.Row, history)
	if stale == nil {
		return nil
	}
	if history.latestRefusal != 0 {
		t.resends.expectResend([]*Row{candidate.Row}, attempt.Token, stale, wallclock.GetMonotonicTime())
	}
	return stale
}

// sealEachOperation withdraws the operations that cannot be sealed. It fails only together with the term.
func (t *Term) sealEachOperation(operations []*operation) error {
	err := t.sealOperations(operations)
	if err == nil || errors.Is(err, ErrTermEnded) {
		return err
	}
	for index, candidate := range operations {
		err := t.sealOperations(operations[index : index+1])
		if errors.Is(err, ErrTermEnded) {
			return err
		}
		if err != nil {
			candidate.withdraw(err)
		}
	}
	return nil
}

// truncateGroup sets omittedRowCount and mayFail of added, whose request has operations, and withdraws the omitted rows.
func (t *Term) truncateGroup(added *group, operations []*operation) {
	rowCount, mayFail := t.countSafeRows(added, operations)
	added.omittedRowCount = len(operations) - rowCount
	added.mayFail = mayFail
	// The group has its operations in the order of their first rows.
	omitted := added.operations
	for _, kept := range operations[:rowCount] {
		if len(omitted) > 0 && omitted[0] == kept {
			omitted = omitted[1:]
		}
	}
	for _, candidate := range omitted {
		candidate.withdraw(nil)
	}
}

// countSafeRows returns the length of the longest prefix of operations in which none can execute after another has failed
// or been refused. mayFail means that one of them may fail or be refused.
func (t *Term) countSafeRows(added *group, operations []*operation) (rowCount int, mayFail bool) {
	// Only the ledger knows whether expiringDate has left the duplicate window. If it has, so has every earlier date.
	var expiringDate payment.Date
	maxExpiringDate := t.getMaxExpiringDate(maxExecutionDelay)
	for index, candidate := range operations {
		if expiringDate != 0 && (candidate.date == 0 || candidate.date > expiringDate) {
			return index, true
		}
		// The other fields of another group's operation belong to the dispatcher.
		isOwn := candidate.group == added
		switch {
		case isOwn && candidate.holder != nil:
		case isOwn && (candidate.isWithdrawn || candidate.reason != payment.ReasonNone), added.mayRecordRefusal(candidate):
			return index + 1, true
		case candidate.date != 0 && candidate.date <= maxExpiringDate:
			expiringDate = candidate.date
		}
	}
	return len(operations), expiringDate != 0
}
