// Package receipt creates and checks portable proofs of a payment's position, time and outcome. A receipt is a
// query.Receipt with the payment in readable form. docs/reference/receipt-format.md specifies it.
package receipt

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// format1Version is that of receipts without epoch and entry, which were signed in epoch 0 of protocol version 1.
const format1Version = 1

// Receipt is the JSON document.
type Receipt struct {
	Payment api.OrderedPayment `json:"payment"`
	query.Receipt
	// EnvelopeKey is the envelope.PaymentKey of the payment in hexadecimal, if the issuer has it.
	EnvelopeKey string `json:"envelope_key,omitempty"`

	// isProvisional is set by Verify. See IsFinal.
	isProvisional bool
}

// New returns the receipt of the payment in the entry of attestation.
func New(committee *protocol.Committee, ordered *api.OrderedPayment, attestation *query.Attestation) *Receipt {
	return &Receipt{Payment: omitBusinessDay(*ordered), Receipt: *query.NewReceipt(committee.ClusterID, attestation)}
}

// omitBusinessDay keeps a receipt in its released format, whose verifiers refuse any other field.
func omitBusinessDay(ordered api.OrderedPayment) api.OrderedPayment {
	ordered.BusinessDay = 0
	return ordered
}

// Read decodes a receipt without verifying it. genesis is that of query.DecodeReceipt.
func Read(input io.Reader, genesis *protocol.Committee) (*Receipt, error) {
	receipt := &Receipt{}
	if err := query.DecodeReceipt(input, genesis, receipt); err != nil {
		return nil, err
	}
	return receipt, nil
}

// Verify checks that f+1 voters of the receipt's epoch signed exactly its payment. It returns known extended by
// the receipt's epoch proofs. If that ends after r.Epoch, the receipt is valid for its epoch only.
func (r *Receipt) Verify(known *protocol.Epochs, currency payment.Currency) (epochs *protocol.Epochs, err error) {
	var entry *query.Entry
	if r.Version == format1Version {
		entry, epochs, err = r.verifyFormat1(known, currency)
	} else {
		entry, epochs, err = r.Receipt.Verify(known)
	}
	if err != nil {
		return nil, err
	}
	opener, err := r.getOpener()
	if err != nil {
		return nil, err
	}
	outcome, err := api.DecodeEntry(entry, currency, opener)
	if outcome != nil && outcome.Envelope == payment.EnvelopeUnreadable.String() {
		return nil, errors.New("envelope_key does not open the payment's envelope")
	}
	literal, _ := decodeLiteralEntry(entry, currency) // It is nil for an instruction of protocol version 5.
	if err != nil || !r.showsPayment(outcome) && !r.showsPayment(literal) {
		return nil, errors.New("the signatures do not attest this payment in the form that a gateway writes")
	}
	r.isProvisional = outcome == nil
	return epochs, nil
}

// IsFinal reports whether a receipt that has passed Verify proves the outcome of its payment. Releases up to
// v0.4.0 also issued receipts for a refusal such as future_date, after which the same ID can settle.
func (r *Receipt) IsFinal() bool { return !r.isProvisional }

// ErrNotFinal means that a receipt is genuine, and that its payment may have another outcome at another position.
var ErrNotFinal = errors.New("the receipt is not final: its refusal used up no ID, so the payment may have settled at another position")

// CheckFinal returns ErrNotFinal unless IsFinal is true.
func (r *Receipt) CheckFinal() error {
	if r.IsFinal() {
		return nil
	}
	return fmt.Errorf("payment %q was refused with %s: %w", r.Payment.ID, r.Payment.Reason, ErrNotFinal)
}

// showsPayment compares every field with signed, which may be nil. Each value has one spelling.
func (r *Receipt) showsPayment(signed *api.OrderedPayment) bool {
	return signed != nil && query.HaveEqualJSON(&r.Payment, new(omitBusinessDay(*signed)))
}

// decodeLiteralEntry is api.DecodeEntry of the releases up to v0.4.0. They show a transfer as it is encoded, also if
// it is not final, or stands for a cancellation or a refusal.
func decodeLiteralEntry(entry *query.Entry, currency payment.Currency) (*api.OrderedPayment, error) {
	var instruction payment.Instruction
	result, resultErr := payment.DecodeResult(entry.Result)
	if err := errors.Join(instruction.Decode(entry.Instruction), resultErr); err != nil {
		return nil, err
	}
	isTransfer := instruction.Kind == payment.KindTransfer && instruction.Version < payment.CancellationVersion
	if !isTransfer || result.Reason == payment.ReasonNotPayingSession || result.GetFirstOutcome().Sequence != 0 {
		return nil, errors.New("no earlier release shows this entry as a payment")
	}
	return api.NewOrderedPayment(entry, instruction.CopyTransfer(), &result, currency), nil
}

func (r *Receipt) verifyFormat1(known *protocol.Epochs, currency payment.Currency) (*query.Entry, *protocol.Epochs, error) {
	if r.Epoch != 0 || r.Entry != "" || known.GetCommittee(0).Version != protocol.Version1 {
		return nil, nil, errors.New("a receipt of version 1 has no epoch or entry, and needs a cluster that began in protocol version 1")
	}
	entry, err := encodeVersion1Entry(&r.Payment, currency)
	if err != nil {
		return nil, nil, err
	}
	epochs, err := r.VerifyEntry(known, entry)
	return entry, epochs, err
}

func encodeVersion1Entry(ordered *api.OrderedPayment, currency payment.Currency) (*query.Entry, error) {
	amount, err := currency.ParseAmount(ordered.Amount)
	if err != nil {
		return nil, fmt.Errorf("amount is invalid: %w", err)
	}
	result := payment.Result{Reason: ordered.GetReason()}
	if ordered.CreditorMember != nil {
		result.CreditorMember = int(*ordered.CreditorMember)
	}
	entry := &query.Entry{Sequence: ordered.Sequence, Index: ordered.Index, Member: ordered.Member, Result: payment.AppendVersion1Result(nil, result)}
	entry.Instruction, err = payment.AppendVersion1Transfer(nil, payment.Transfer{
		ID: ordered.ID, Debtor: ordered.Debtor, Creditor: ordered.Creditor, Amount: amount, Reference: ordered.Reference,
	})
	return entry, err
}

// DiscloseKey lets a verifier open the envelope of entry, if the receipt shows its content. Nobody can prove that an envelope is
// unreadable without disclosing more than its key, so a receipt shows that one as sealed.
func (r *Receipt) DiscloseKey(entry *query.Entry, keyring *envelope.Keyring) error {
	if r.Payment.Envelope != "" {
		r.Payment.Envelope = payment.EnvelopeSealed.String()
		return nil
	}
	var instruction payment.Instruction
	resolved := *entry
	if _, _, err := api.DecodeTransfer(&resolved, &instruction); err != nil {
		return err
	}
	key, exists, err := keyring.FindPaymentKey(resolved.Instruction, &instruction)
	if exists {
		r.EnvelopeKey = hex.EncodeToString(key[:])
	}
	return err
}

func (r *Receipt) getOpener() (payment.Opener, error) {
	if r.EnvelopeKey == "" {
		return payment.NoKeys{}, nil
	}
	key, err := hex.DecodeString(r.EnvelopeKey)
	if err != nil || len(key) != len(envelope.PaymentKey{}) {
		return nil, errors.New("envelope_key is not 64 hexadecimal digits")
	}
	return (*envelope.PaymentKey)(key), nil
}
