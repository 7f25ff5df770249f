package dispatch

import (
	"context"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// Sealer turns the instructions of rows into those that are signed.
type Sealer interface {
	// SealRequests replaces elements of requests.
	SealRequests(ctx context.Context, requests [][][]byte) error
	// InvalidateOwners follows a result of payment.ReasonWrongEnvelopeKey in the block at sequence.
	InvalidateOwners(sequence protocol.Sequence)
}

// openRecord returns record, which may be nil, with the plaintext of its envelope if the gateway can open that.
func (m *ReadMonitor) openRecord(record *outgoingindex.Record) *outgoingindex.Record {
	if record == nil {
		return nil
	}
	opened := *record
	opened.Instruction = payment.OpenTransfer(record.Instruction, m.opener)
	return &opened
}

// mayRepeat reports whether only an envelope that the gateway cannot open could distinguish record from the row's transfer.
func (r *Row) mayRepeat(record *outgoingindex.Record) bool {
	if r.returnDigest == "" {
		return payment.CompareContent(record.Instruction, r.data, payment.NoKeys{}) == payment.ContentUnknown
	}
	var recorded payment.Instruction
	return recorded.Decode(record.Instruction) == nil && recorded.Purpose == payment.PurposeReturn && recorded.Envelope.State != payment.EnvelopeAbsent
}

// separateMisaddressed moves the operations whose envelope the ledger has refused to r.misaddressed.
func (r *sentRequest) separateMisaddressed() {
	r.operations = slices.DeleteFunc(r.operations, func(current *operation) bool {
		if current.isSettled || decodeResult(&current.record).Reason != payment.ReasonWrongEnvelopeKey {
			return false
		}
		r.misaddressed = append(r.misaddressed, current)
		return true
	})
}

// sealRequests may wait for replicas, which counts as a wait for a reply.
func (d *dispatcher) sealRequests(requests [][][]byte) error {
	d.sealWait.Start()
	defer d.sealWait.Stop()
	return d.config.Sealer.SealRequests(d.lifetime, requests)
}
