package dispatch

import (
	"cmp"
	"context"

	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/payment"
)

// writeAuditEntries precedes the signing of requests. It logs only what may change the ledger, and so neither repeats nor
// refused rows, whose token has made no payment.
func (d *dispatcher) writeAuditEntries(requests [][]*operation) error {
	var entries []audit.Entry
	subjects := d.auditSubjects[:0]
	for _, operations := range requests {
		for _, current := range operations {
			entry, subject := current.describeAction()
			if entry.Action == "" {
				continue
			}
			subjects = append(subjects, subject)
			lastIndex := len(entries) - 1
			if lastIndex < 0 || entries[lastIndex].TokenName != entry.TokenName || entries[lastIndex].Action != entry.Action || entries[lastIndex].Value != entry.Value {
				entries = append(entries, entry)
				lastIndex++
			}
			entries[lastIndex].Subjects = subjects[len(subjects)-len(entries[lastIndex].Subjects)-1:]
		}
	}
	d.auditSubjects = subjects
	defer clear(subjects)
	if len(entries) == 0 {
		return nil
	}
	d.auditWait.Start()
	defer d.auditWait.Stop()
	if err := d.config.Audit.WriteEntries(d.lifetime, entries...); err != nil {
		return cmp.Or(context.Cause(d.lifetime), err)
	}
	d.auditDuration.addSample(d.auditWait.GetElapsed())
	return nil
}

// describeAction returns an entry without subjects, and the subject of the operation. The entry has no action unless the
// operation may change an account.
func (o *operation) describeAction() (_ audit.Entry, subject string) {
	entry := audit.Entry{TokenName: o.group.attempt.TokenName}
	switch {
	case !o.mayExecute():
	case o.kind == payment.KindTransfer:
		entry.Action = audit.ActionTransfer
		if o.group.attempt.IsCancellation {
			entry.Action = audit.ActionCancel
		}
		return entry, o.subjects[0].Text
	case o.kind == payment.KindOpenAccount, o.kind == payment.KindSetStatus:
		var decoded payment.Instruction
		_ = decoded.Decode(o.data) // NewRow has decoded it.
		entry.Action = audit.ActionOpenAccount
		if o.kind == payment.KindSetStatus {
			entry.Action = audit.ActionSetAccountStatus
			entry.Value = decoded.Status.String()
		}
		return entry, string(decoded.Account)
	}
	return entry, ""
}
