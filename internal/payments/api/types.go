// Package api defines the JSON bodies of the gateway's HTTP API, and a client for it.
// internal/gateway/httpserver/openapi.yaml is the reference.
package api

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// MaxBatchPayments is the number of payments in the largest batch.
const MaxBatchPayments = 10_000

// StatusPending is the status of a payment that the gateway has accepted and the cluster has not yet saved.
const StatusPending = "pending"

// StatusUnknown is the status of a call that paid nothing, although another with the same ID may have paid or may
// still. It must never be reported as rejected. See Outcome.ApplyFinalityRule.
const StatusUnknown = payment.StatusUnknown

// ErrBatchTooLarge is returned when a Batch is decoded.
var ErrBatchTooLarge = fmt.Errorf("the batch has more than %d payments", MaxBatchPayments)

// Payment is a transfer as a member submits it.
type Payment struct {
	ID       string `json:"id"`
	Debtor   string `json:"debtor"`
	Creditor string `json:"creditor"`
	// Amount is a decimal in major units, such as "12.50".
	Amount string `json:"amount"`
	// Currency is optional in a request.
	Currency  string `json:"currency,omitempty"`
	Reference string `json:"reference"`
	// Date is the settlement date as YYYY-MM-DD. It and the fields below are optional.
	Date          string `json:"date,omitempty"`
	UETR          string `json:"uetr,omitempty"`
	EndToEndID    string `json:"end_to_end_id,omitempty"`
	InstructionID string `json:"instruction_id,omitempty"`
	TransactionID string `json:"transaction_id,omitempty"`
	// ExpiresAt is the deadline in RFC 3339.
	ExpiresAt string `json:"expires_at,omitempty"`
	// RequiresAcceptance lets the creditor's member decide on the payment until ExpiresAt.
	RequiresAcceptance bool `json:"requires_acceptance,omitzero"`
	// ExpectedCreditorMember must own the creditor account, or the payment is rejected.
	ExpectedCreditorMember *protocol.MemberID `json:"expected_creditor_member,omitzero"`
	// These are the fields of payment.Details.
	DebtorName      string `json:"debtor_name,omitempty"`
	CreditorName    string `json:"creditor_name,omitempty"`
	DebtorAddress   string `json:"debtor_address,omitempty"`
	CreditorAddress string `json:"creditor_address,omitempty"`
	DebtorBIC       string `json:"debtor_bic,omitempty"`
	CreditorBIC     string `json:"creditor_bic,omitempty"`
	PurposeCode     string `json:"purpose_code,omitempty"`
	// Purpose is a name from payment.Purpose. An answer omits it for a payment.
	Purpose string `json:"purpose,omitempty"`
	// Original and ReturnReason belong to a return.
	Original     *Original `json:"original,omitzero"`
	ReturnReason string    `json:"return_reason,omitempty"`
}

// NewPayment returns the JSON form of transfer.
func NewPayment(transfer payment.Transfer, currency payment.Currency) Payment {
	described := Payment{
		ID: transfer.ID, Debtor: transfer.Debtor, Creditor: transfer.Creditor,
		Amount: currency.FormatAmount(transfer.Amount), Currency: currency.Code, Reference: transfer.Reference,
		Date: transfer.Date.String(), UETR: transfer.UETR, ExpiresAt: transfer.ExpiresAt.String(), RequiresAcceptance: transfer.RequiresAcceptance,
		EndToEndID: transfer.EndToEndID, InstructionID: transfer.InstructionID, TransactionID: transfer.TransactionID,
		DebtorName: transfer.DebtorName, DebtorAddress: transfer.DebtorAddress, DebtorBIC: transfer.DebtorBIC, PurposeCode: transfer.PurposeCode,
		CreditorName: transfer.CreditorName, CreditorAddress: transfer.CreditorAddress, CreditorBIC: transfer.CreditorBIC,
	}
	if transfer.HasCreditorMember {
		described.ExpectedCreditorMember = new(protocol.MemberID(transfer.CreditorMember))
	}
	described.setPurpose(&transfer, currency)
	return described
}

// EncodeInstruction validates a transfer that is not a return, and returns its instruction without an envelope. An error
// begins with the name of a field.
func (p *Payment) EncodeInstruction(currency payment.Currency) ([]byte, error) {
	transfer, err := p.ParseTransfer(currency)
	if err != nil {
		return nil, err
	}
	if p.Original != nil || p.ReturnReason != "" {
		return nil, errors.New("purpose is not return, but original or return_reason is set")
	}
	const typicalFieldsSize = 96
	textSize := len(p.Reference) + len(p.DebtorName) + len(p.CreditorName) + len(p.DebtorAddress) + len(p.CreditorAddress)
	return payment.AppendUnsealedTransfer(make([]byte, 0, typicalFieldsSize+textSize), transfer)
}

// ParseTransfer is the inverse of NewPayment, apart from the original of a return. An error begins with the name of a field.
func (p *Payment) ParseTransfer(currency payment.Currency) (payment.Transfer, error) {
	if p.Currency != "" && p.Currency != currency.Code {
		return payment.Transfer{}, fmt.Errorf("currency is not %s, the currency of the cluster", currency.Code)
	}
	amount, err := currency.ParseAmount(p.Amount)
	if err != nil {
		return payment.Transfer{}, fmt.Errorf("amount is invalid: %w", err)
	}
	date, err := payment.ParseDate(p.Date)
	if err != nil {
		return payment.Transfer{}, fmt.Errorf("date is %w", err)
	}
	transfer := payment.Transfer{
		ID: p.ID, Debtor: p.Debtor, Creditor: p.Creditor, Amount: amount, Reference: p.Reference,
		Date: date, UETR: p.UETR, EndToEndID: p.EndToEndID, InstructionID: p.InstructionID, TransactionID: p.TransactionID,
		RequiresAcceptance: p.RequiresAcceptance,
		Details: payment.Details{
			DebtorName: p.DebtorName, DebtorAddress: p.DebtorAddress, DebtorBIC: p.DebtorBIC, PurposeCode: p.PurposeCode,
			CreditorName: p.CreditorName, CreditorAddress: p.CreditorAddress, CreditorBIC: p.CreditorBIC,
		},
	}
	if p.ExpectedCreditorMember != nil {
		transfer.CreditorMember, transfer.HasCreditorMember = int(*p.ExpectedCreditorMember), true
	}
	transfer.ExpiresAt, err = payment.ParseDeadline(p.ExpiresAt)
	if err != nil {
		return payment.Transfer{}, err
	}
	transfer.Purpose, err = payment.ParsePurpose(p.Purpose)
	return transfer, err
}

// Batch is a list of payments that execute in order.
type Batch struct {
	Payments PaymentList `json:"payments"`
}

// PaymentList holds at most MaxBatchPayments.
type PaymentList []Payment

// UnmarshalJSONFrom stops at the limit, so that a small body cannot allocate a large list.
func (l *PaymentList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	err := decodeList(decoder, (*[]Payment)(l), MaxBatchPayments)
	if len(*l) > MaxBatchPayments {
		return ErrBatchTooLarge
	}
	return err
}

// Result is what the ledger did with a payment.
type Result struct {
	Status string `json:"status"`
	Reason string `json:"reason,omitempty"`
	// CreditorMember owns the creditor account. It is nil unless the payment settled or was reserved.
	CreditorMember *protocol.MemberID `json:"creditor_member,omitzero"`
	// BusinessDay is payment.Result.GetBusinessDay. A receipt omits it.
	BusinessDay payment.Date `json:"business_day,omitzero"`
	// Reservation is set in the final outcome of a payment that was reserved, and PayeeReason if the payee gave one.
	Reservation *Position `json:"reservation,omitzero"`
	PayeeReason string    `json:"payee_reason,omitempty"`
}

func newResult(decoded *payment.Result) Result {
	result := Result{Status: decoded.Reason.Status(), Reason: decoded.Reason.String(), BusinessDay: decoded.GetBusinessDay()}
	if decoded.Reason == payment.ReasonReserved || decoded.Decided.Reservation.Sequence != 0 {
		result.setAcceptanceFields(decoded)
	} else if decoded.Reason == payment.ReasonNone {
		result.CreditorMember = new(protocol.MemberID(decoded.CreditorMember))
	}
	return result
}

// GetReason is the inverse of payment.Reason.String. An unknown name gives an undefined reason.
func (r Result) GetReason() (reason payment.Reason) {
	for reason.String() != r.Reason && reason < math.MaxUint8 {
		reason++
	}
	return reason
}

// Outcome is the answer to a submitted payment.
type Outcome struct {
	ID string `json:"id"`
	Result
	// Position is nil if the payment is not in the order: it is pending, or its ID is a duplicate.
	*Position
	// Time is the time of the payment's block. It is zero without a position, and under protocol version 1.
	Time time.Time `json:"time,omitzero"`
	// Repeated is true if an earlier call, or an earlier payment of the same batch, made the payment.
	Repeated bool `json:"repeated"`
}

// BatchOutcome is the answer to a Batch, in the same order.
type BatchOutcome struct {
	Outcomes []Outcome `json:"outcomes"`
}

// OrderedPayment is a saved payment with its position and outcome.
type OrderedPayment struct {
	Position
	// Time is the time of the block. It is zero under protocol version 1.
	Time   time.Time         `json:"time,omitzero"`
	Member protocol.MemberID `json:"member"`
	Payment
	Result
	// Envelope is a name from payment.EnvelopeState. Unless it is empty, the reference and the details are not shown.
	Envelope string `json:"envelope,omitempty"`
	// ReturnWarning is set in a stream for a return to the member, unless the member's own payments confirm its Original.
	ReturnWarning string `json:"return_warning,omitempty"`
	// Document is the payment as pacs.008, or the return as pacs.004, in a stream that asks for it.
	Document string `json:"document,omitempty"`
}

// The values of OrderedPayment.ReturnWarning.
const (
	// ReturnUnknownOriginal means that the member has made no such payment to the sender of the return.
	ReturnUnknownOriginal = "unknown_original"
	// ReturnExceedsOriginal means that the return, together with the earlier ones of its original, exceeds that payment.
	ReturnExceedsOriginal = "return_exceeds_original"
	// ReturnUnchecked means that the original or its earlier returns could not be read in time, or are those of a former member.
	ReturnUnchecked = "unchecked"
)

// AccountRequest asks to open an account.
type AccountRequest struct {
	Account string `json:"account"`
}

// Account is a balance as of a position.
type Account struct {
	Account string `json:"account"`
	// Balance is empty for a token that may not read balances.
	Balance string `json:"balance,omitempty"`
	// Reserved is the part of Balance that waits for the decisions of payees. It is empty if there is none.
	Reserved string `json:"reserved,omitempty"`
	Currency string `json:"currency"`
	// Status is a name from payment.AccountStatus.
	Status string `json:"status"`
	Position
	// StatusSequence answers a status change whose StatusSequenceHeader is 0.
	StatusSequence uint64 `json:"status_sequence,omitzero"`
}
