package submitter

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// Identifier is a payment ID, or a UETR in lower case. Each is unique among a member's payments.
type Identifier struct {
	Text   string
	IsUETR bool
}

// State says what became of an instruction, or what a lookup found.
type State uint8

// The states. StateExecuted and StateRepeated come with a record.
const (
	// StateAbsent means that the payment has not executed, and will not unless it is submitted again.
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

// Outcome is the answer to one instruction or lookup.
type Outcome struct {
	State  State
	Record *outgoingindex.Record
	// Reason is set in StateRefused.
	Reason payment.Reason
	// PendingID is the payment ID in StatePending.
	PendingID string
}

// instruction is an encoded instruction with the fields that the submitter needs.
type instruction struct {
	data []byte
	// identifiers holds the ID and then any UETR of a payment. It is empty for any other instruction,
	// which is not recorded and may execute more than once.
	identifiers []Identifier
	date        payment.Date
	kind        payment.Kind
	returnTerms *returnTerms
	// isUnsequencedStatus marks a status change that takes effect each time it is signed.
	isUnsequencedStatus bool
	// deadline, unless it is zero, is when the standby that forwarded the instruction stops waiting.
	deadline time.Time
}

func decodeInstructions(encoded [][]byte) []*instruction {
	decoded := outgoingindex.InstructionPool.Get().(*payment.Instruction)
	defer outgoingindex.InstructionPool.Put(decoded)
	instructions, values := make([]*instruction, len(encoded)), make([]instruction, len(encoded))
	for index, data := range encoded {
		_ = decoded.Decode(data) // A malformed instruction has no Kind, and the ledger refuses it.
		current := &values[index]
		*current = instruction{data: data, date: decoded.Date, kind: decoded.Kind, returnTerms: getReturnTerms(decoded)}
		current.isUnsequencedStatus = decoded.Kind == payment.KindSetStatus && decoded.Version < 4
		if decoded.Kind == payment.KindTransfer {
			if current.identifiers = []Identifier{{Text: string(decoded.ID)}}; len(decoded.UETR) > 0 {
				current.identifiers = append(current.identifiers, Identifier{Text: string(decoded.UETR), IsUETR: true})
			}
		}
		instructions[index] = current
	}
	return instructions
}

// getOutcome returns the outcome of the instruction, given the record of its own execution or of the
// payment that holds one of its identifiers.
func (i *instruction) getOutcome(record *outgoingindex.Record, isFirstReport bool, cutoff payment.Date) Outcome {
	if i.kind != payment.KindTransfer {
		return Outcome{State: StateExecuted, Record: record}
	}
	result, _ := payment.DecodeResult(record.Result) // It was decoded before it was stored or resolved.
	first := result.GetFirstOutcome()
	switch isSame := payment.HasSameContent(record.Instruction, i.data) || i.isVersion2FormOf(record); {
	case !isSame && i.date != 0 && i.date < cutoff:
		// The payment may have been made before its identifier expired and was used again.
		return Outcome{State: StateRefused, Reason: payment.ReasonExpiredDate}
	case !isSame:
		return Outcome{State: StateRefused, Reason: payment.ReasonDuplicateID}
	case first.Sequence != 0:
		return Outcome{State: StateRepeated, Record: &outgoingindex.Record{
			Sequence: protocol.Sequence(first.Sequence), Index: first.Index, Time: first.Time,
			Instruction: record.Instruction, Result: payment.AppendResult(nil, first.Result),
		}}
	case !result.IsRecorded():
		return Outcome{State: StateRefused, Reason: result.Reason}
	case isFirstReport:
		return Outcome{State: StateExecuted, Record: record}
	}
	return Outcome{State: StateRepeated, Record: record}
}

// isVersion2FormOf reports whether the instruction is the return of record, as a standby of protocol version 2 resends it.
func (i *instruction) isVersion2FormOf(record *outgoingindex.Record) bool {
	var submitted, recorded payment.Instruction
	if submitted.Decode(i.data) != nil || !submitted.IsVersion2Return() || recorded.Decode(record.Instruction) != nil {
		return false
	}
	expected := recorded.CopyTransfer()
	expected.InstructionID, expected.EndToEndID, expected.Date = "", "", submitted.Date
	return submitted.CopyTransfer() == expected
}

// findRecords returns, for each instruction, the record that holds its ID or else its UETR, or nil.
func findRecords(opened *outgoingindex.Outbox, instructions []*instruction) ([]*outgoingindex.Record, error) {
	records := make([]*outgoingindex.Record, len(instructions))
	for _, isUETR := range []bool{false, true} {
		var indexes []int
		var texts []string
		for index, current := range instructions {
			for _, identifier := range current.identifiers {
				if identifier.IsUETR == isUETR && records[index] == nil {
					indexes, texts = append(indexes, index), append(texts, identifier.Text)
				}
			}
		}
		getRecords := opened.Get
		if isUETR {
			getRecords = opened.GetByUETR
		}
		found, err := getRecords(texts...)
		if err != nil {
			return nil, err
		}
		for offset, index := range indexes {
			records[index] = found[offset]
		}
	}
	return records, preferEqualRecords(opened, instructions, records)
}

// preferEqualRecords selects, among several payments that protocol version 1 executed under one ID, the
// one that an instruction repeats.
func preferEqualRecords(opened *outgoingindex.Outbox, instructions []*instruction, records []*outgoingindex.Record) error {
	for index, record := range records {
		isEqual := func(candidate *outgoingindex.Record) bool {
			return payment.HasSameContent(candidate.Instruction, instructions[index].data)
		}
		if record == nil || record.Time != 0 || isEqual(record) {
			continue
		}
		candidates, err := opened.ListByID(instructions[index].identifiers[0].Text)
		if err != nil {
			return err
		}
		if offset := slices.IndexFunc(candidates, isEqual); offset >= 0 {
			records[index] = candidates[offset]
		}
	}
	return nil
}
