package dispatch

import (
	"crypto/sha256"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// State says what became of a row, or what a lookup found.
type State uint8

// The states. A standby of v0.4.0 receives these values.
const (
	// StateAbsent means that the payment has not executed and is not pending.
	StateAbsent State = iota
	// StatePending means that the paying gateway has accepted the payment and has no outcome yet.
	StatePending
	// StateExecuted is reported to one submission of a payment at most.
	StateExecuted
	// StateRepeated means that another submission made the payment.
	StateRepeated
	// StateRefused means that the submission paid nothing and used up no identifier.
	StateRefused
)

// Outcome is the result of one row or lookup.
type Outcome struct {
	State State
	// Reason is set in StateRefused.
	Reason payment.Reason
	// MayHaveExpired means that a refused return may have settled under protocol version 2, and its record have expired.
	MayHaveExpired bool
	// isPermanent marks a refusal whose cause holds for ever, so that it needs no record.
	isPermanent bool
	// isRecorded marks a refusal whose record has been committed.
	isRecorded bool
	// isLedgerRefusal marks a refusal that the ledger has decided, and that is not permanent.
	isLedgerRefusal bool
	// Record is set in StateExecuted and StateRepeated.
	Record *outgoingindex.Record
	// PendingID is the payment ID in StatePending.
	PendingID string
	// Failure, in StateAbsent, is the error of one row of an attempt with an Isolation. The row has had no effect.
	Failure error
}

// maxSubjects counts the ID and the UETR.
const maxSubjects = 2

// Row is one instruction of a request, with the decoded fields that dispatching needs.
type Row struct {
	// data is nil in a return whose original has not been resolved.
	data []byte
	// subjects holds the ID and then any UETR of a transfer, or the account of a status record. It is empty for
	// any other instruction, which may execute more than once.
	subjects []payment.Subject
	// transactionID is the result of outgoingindex.GetSecondaryTransactionID. Any number of payments may share it.
	transactionID string
	date          payment.Date
	kind          payment.Kind
	// isLiquidity marks a funding or a defunding.
	isLiquidity bool
	// isCancellation marks the row of a request that cancels it.
	isCancellation bool
	// isCompact marks a transfer with a field that needs payment.CompactVersion.
	isCompact bool
	expiresAt payment.Deadline
	// refusal, unless it is ReasonNone, was decided before the submission.
	refusal payment.Reason
	// returnDigest is payment.Return.GetDigest of a return, and otherwise empty.
	returnDigest string
	// publicDigest is payment.Return.GetPublicDigest. A return from a standby of v0.4.0 has returnDigest instead.
	publicDigest string
	returnTerms  *returnTerms
	// inherited, unless it is nil, is the opened record of a predecessor that has used up an identifier of the row.
	inherited *outgoingindex.Record
	// bankCodes is payment.Return.GetBankCodeAccounts of a return.
	bankCodes payment.BankCodeAccounts
	// NumberRows sets number, which counts from 1, and hasSuccessor.
	number       int32
	hasSuccessor bool
}

// NewRow returns the row of an encoded instruction.
func NewRow(data []byte) Row {
	decoded := outgoingindex.InstructionPool.Get().(*payment.Instruction)
	defer outgoingindex.InstructionPool.Put(decoded)
	_ = decoded.Decode(data) // A malformed instruction has no Kind, and the ledger refuses it.
	row := Row{data: data, date: decoded.Date, kind: decoded.Kind, isLiquidity: decoded.Purpose.IsLiquidity()}
	if decoded.Kind != payment.KindTransfer {
		return row
	}
	row.subjects = []payment.Subject{{Kind: payment.SubjectPaymentID, Text: string(decoded.ID)}}
	row.transactionID = outgoingindex.GetSecondaryTransactionID(decoded)
	row.isCompact = decoded.Version >= payment.CompactVersion
	row.expiresAt = decoded.ExpiresAt
	if len(decoded.UETR) > 0 {
		row.subjects = append(row.subjects, payment.Subject{Kind: payment.SubjectUETR, Text: string(decoded.UETR)})
	}
	if decoded.Purpose == payment.PurposeReturn {
		row.returnDigest = string(decoded.InstructionID)
		row.publicDigest = row.returnDigest
		row.returnTerms = getReturnTerms(decoded)
	}
	return row
}

// NewRows applies NewRow to each instruction.
func NewRows(instructions ...[]byte) []Row {
	rows := make([]Row, len(instructions))
	for index, data := range instructions {
		rows[index] = NewRow(data)
	}
	return rows
}

// NewResolvedReturn returns the row of a return that pays back original.
func NewResolvedReturn(request *payment.Return, original *payment.SettledPayment) Row {
	instruction, _ := payment.AppendTransfer(nil, request.NewTransfer(original)) // Both the return and its original are valid.
	row := NewRow(instruction)
	row.publicDigest = request.GetPublicDigest()
	row.bankCodes = request.GetBankCodeAccounts(original)
	return row
}

// NewUnresolvedReturn returns the row of a return that has no instruction. It may be submitted only if refusal is not
// ReasonNone, and then records that refusal.
func NewUnresolvedReturn(request *payment.Return, refusal payment.Reason) Row {
	return Row{
		subjects:     []payment.Subject{{Kind: payment.SubjectPaymentID, Text: request.ID}},
		date:         request.Date,
		kind:         payment.KindTransfer,
		refusal:      refusal,
		returnDigest: request.GetDigest(),
		publicDigest: request.GetPublicDigest(),
	}
}

// listFencedSubjects returns the subjects whose refusal records make a request with the row stale. They begin with subjects.
func (r *Row) listFencedSubjects() []payment.Subject {
	if r.transactionID == "" {
		return r.subjects
	}
	return append(slices.Clip(r.subjects), payment.Subject{Kind: payment.SubjectPaymentID, Text: r.transactionID})
}

// getDigest identifies the public content of a transfer. All attempts of a return have the same, whatever original they resolve.
func (r *Row) getDigest() payment.RequestDigest {
	content := []byte(r.publicDigest)
	if r.returnDigest == "" {
		content = payment.GetPublicContent(r.data)
	}
	digest := sha256.Sum256(content)
	return payment.RequestDigest(digest[:])
}

// matchesRecord reports whether record, which may be nil, is the execution or cancellation of the row's transfer.
func (r *Row) matchesRecord(record *outgoingindex.Record) bool {
	if record == nil {
		return false
	}
	if r.returnDigest == "" {
		return payment.CompareContent(record.GetContent(), r.data).IsRepeat(record.MayOmitDetails)
	}
	recorded := DecodeTransfer(record)
	return recorded.Purpose == payment.PurposeReturn && recorded.InstructionID == r.returnDigest
}

// matchesRow reports whether earlier, a row with an instruction, has the content of the row.
func (r *Row) matchesRow(earlier *Row) bool {
	if r.returnDigest != "" {
		return r.returnDigest == earlier.returnDigest
	}
	// The first argument ignores details if it has the layout of version 2, which the record of earlier would not have.
	return payment.CompareContent(earlier.data, r.data) == payment.ContentEqual && payment.CompareContent(r.data, earlier.data) == payment.ContentEqual
}

func (r *Row) hasExpired(cutoff payment.Date) bool { return r.date != 0 && r.date < cutoff }

// getOutcome returns the outcome of the row, given the ledger's result for it or for a transfer with the same content.
func (r *Row) getOutcome(record *outgoingindex.Record, isFirstReport bool) Outcome {
	if r.kind != payment.KindTransfer {
		return Outcome{State: StateExecuted, Record: record}
	}
	result := decodeResult(record)
	first := result.GetFirstOutcome()
	switch {
	case first.Sequence != 0:
		return Outcome{State: StateRepeated, Record: &outgoingindex.Record{
			Sequence: protocol.Sequence(first.Sequence), Index: first.Index, Time: first.Time,
			Instruction: record.Instruction, Result: payment.AppendResult(nil, first.Result),
		}}
	case !result.IsRecorded():
		isExpired := result.Reason == payment.ReasonExpiredDate
		return Outcome{State: StateRefused, Reason: result.Reason, isPermanent: isExpired, isLedgerRefusal: !isExpired}
	case isFirstReport:
		return Outcome{State: StateExecuted, Record: record}
	}
	return Outcome{State: StateRepeated, Record: record}
}

func decodeResult(record *outgoingindex.Record) payment.Result {
	result, _ := payment.DecodeResult(record.Result) // It was decoded before it was stored or resolved.
	return result
}

// GetPartition returns the business day after which record starts to expire, or 0 if it never does.
func GetPartition(record *outgoingindex.Record) payment.Date { return decodeResult(record).Partition }

// DecodeTransfer returns the transfer that record executed or cancelled.
func DecodeTransfer(record *outgoingindex.Record) payment.Transfer {
	instruction := outgoingindex.InstructionPool.Get().(*payment.Instruction)
	defer outgoingindex.InstructionPool.Put(instruction)
	if instruction.Interpret(record.GetContent()) != nil {
		return payment.Transfer{}
	}
	return instruction.CopyTransfer()
}
