package incomingindex

// Both indexes of a former member also hold its records of refused ISO 20022 messages. See journal/bugs/w3721-successor-forgets-refused-message.md.

import (
	"context"
	"strings"
	"sync/atomic"

	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

const (
	// MessageConflictPrefix begins the subject of each record of a refused message.
	MessageConflictPrefix = "msg-"

	// conflictKeyMask is the keyMask of such a record.
	conflictKeyMask   = 1 << 5
	conflictKeyPrefix = "\x05"
)

// isConflictRecord decodes entry into instruction, and reports whether it is the record of a refused message.
func isConflictRecord(entry *query.Entry, instruction *payment.Instruction) bool {
	result, err := payment.DecodeResult(entry.Result)
	if err != nil || !result.IsRecorded() || instruction.Interpret(entry.Instruction) != nil {
		return false
	}
	return instruction.Kind == payment.KindRefusal && strings.HasPrefix(instruction.CopyRefusal().Subject.Text, MessageConflictPrefix)
}

// HasMessageConflict reports whether the former member has a record with one of subjects. It first waits as WaitUntilCovered does.
func (x *Index) HasMessageConflict(ctx context.Context, subjects ...payment.Subject) (bool, error) {
	keys := make([]string, len(subjects))
	for index, subject := range subjects {
		keys[index] = conflictKeyPrefix + subject.Text
	}
	var exists atomic.Bool
	err := x.visitValues(ctx, keys, x.retirement, func(int, []byte) (isLast bool) {
		exists.Store(true)
		return true
	})
	return exists.Load(), err
}
