package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/sealing"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// ErrMisaddressed is the result of Run after payment.ReasonWrongEnvelopeKey. The ledger has then stopped the session, so the
// next term executes the remaining rows in their order.
var ErrMisaddressed = errors.New("a creditor has another owner than the gateway knew")

// Sealer turns the transfers of rows into those that are signed. It is safe for concurrent use.
type Sealer interface {
	// SealTransfers replaces Data of each of transfers, from payment.CompactVersion on. It may wait for replicas.
	SealTransfers(ctx context.Context, transfers []sealing.Transfer) error
	// SealKnownTransfers is SealTransfers that sets IsDeferred of each transfer for which it would wait.
	SealKnownTransfers(transfers []sealing.Transfer) error
	// InvalidateOwners follows a result of payment.ReasonWrongEnvelopeKey in the block at sequence.
	InvalidateOwners(sequence protocol.Sequence)
	// ObserveExecution takes each request that has executed, with a result of wallclock.ReadBootClock from before it was sent.
	ObserveExecution(sendTime time.Duration, sequence protocol.Sequence)
}

// Opener opens the envelopes of the outbox's records. It is safe for concurrent use.
type Opener interface {
	payment.Opener
	// RaiseMinimumSequence makes OpenEnvelope know every key that the saved block at sequence can name.
	RaiseMinimumSequence(sequence protocol.Sequence)
}

// sealOperations sets sealed of each transfer that may execute, or refuses it.
func (t *Term) sealOperations(operations []*operation) error {
	return t.applySealer(operations, func(transfers []sealing.Transfer) error { return t.config.Sealer.SealTransfers(t.lifetime, transfers) })
}

// sealKnownOperations is sealOperations that withdraws each transfer that would wait for replicas, and sets its isDeferred.
func (t *Term) sealKnownOperations(operations []*operation) error {
	return t.applySealer(operations, t.config.Sealer.SealKnownTransfers)
}

func (t *Term) applySealer(operations []*operation, sealTransfers func([]sealing.Transfer) error) error {
	transfers := make([]sealing.Transfer, 0, len(operations))
	for _, current := range operations {
		if current.needsSealing() {
			transfers = append(transfers, sealing.Transfer{Data: current.data, BankCodes: current.bankCodes})
		}
	}
	if len(transfers) == 0 {
		return nil
	}
	if err := sealTransfers(transfers); err != nil {
		if t.lifetime.Err() != nil {
			return ErrTermEnded
		}
		return fmt.Errorf("%w: %w", ErrFieldUnavailable, err)
	}
	for _, current := range operations {
		if !current.needsSealing() {
			continue
		}
		switch {
		case transfers[0].IsDeferred:
			current.isDeferred = true
			current.isWithdrawn = true
		case transfers[0].HasMistypedIBAN:
			current.refuseMistypedIBAN(t.calendar.Load())
		default:
			current.sealed = transfers[0].Data
		}
		transfers = transfers[1:]
	}
	return nil
}

// refuseMistypedIBAN needs a record like other refusals, because a request with the same ID and another IBAN may be pending.
// It needs no pin, because a bank code stays mapped for ever.
func (o *operation) refuseMistypedIBAN(current *calendar) {
	o.reason = payment.ReasonUnknownAccount
	// An earlier release may have paid it before its identifier expired.
	if o.hasExpired(current.cutoff) {
		o.reason = payment.ReasonExpiredDate
		o.isPermanent = true
	}
}

func (o *operation) needsSealing() bool {
	return o.kind == payment.KindTransfer && o.mayExecute() && !o.isWithdrawn
}

// getSignedForm returns the operation's own instruction as the ledger gets it.
func (o *operation) getSignedForm() []byte {
	if o.sealed != nil {
		return o.sealed
	}
	return o.data
}

// openRecord returns a copy of record, which may be nil, that has Opened.
func (m *ReadMonitor) openRecord(record *outgoingindex.Record) (*outgoingindex.Record, error) {
	if record == nil {
		return nil, nil
	}
	m.opener.RaiseMinimumSequence(record.Sequence)
	opened := *record
	opened.MayOmitDetails = m.GenesisVersion < payment.CompactVersion
	var err error
	opened.Opened, err = payment.OpenTransfer(record.Instruction, m.opener)
	return &opened, err
}

// mayRepeat reports whether only an envelope that the gateway cannot open could distinguish record from the row's transfer.
func (r *Row) mayRepeat(record *outgoingindex.Record) bool {
	if r.returnDigest == "" {
		return payment.CompareContent(record.GetContent(), r.data) == payment.ContentUnknown
	}
	var recorded payment.Instruction
	isReturn := recorded.Decode(record.GetContent()) == nil && recorded.Purpose == payment.PurposeReturn
	return isReturn && recorded.Envelope.State != payment.EnvelopeAbsent
}
