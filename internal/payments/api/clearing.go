package api

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// The paths of the clearing endpoints.
const (
	LiquidityPath  = "/v1/liquidity"
	CurrentDayPath = "/v1/business-day"
)

// GetDayPath returns the path of the report of a closed business day.
func GetDayPath(date payment.Date) string { return "/v1/days/" + date.String() }

// GetAccountStatusPath returns the path of the status of the account with accountID.
func GetAccountStatusPath(accountID string) string { return GetAccountPath(accountID) + "/status" }

// Original is the JSON form of payment.Selector in a request, and of payment.Original in an answer.
type Original struct {
	Sequence protocol.Sequence  `json:"sequence,omitzero"`
	Index    *uint32            `json:"index,omitzero"`
	Member   *protocol.MemberID `json:"member,omitzero"`
	ID       string             `json:"id,omitempty"`
	UETR     string             `json:"uetr,omitempty"`
	Amount   string             `json:"amount,omitempty"`

	// The remaining fields, like UETR, occur only in a request.
	TransactionID  string             `json:"transaction_id,omitempty"`
	InstructionID  string             `json:"instruction_id,omitempty"`
	EndToEndID     string             `json:"end_to_end_id,omitempty"`
	Debtor         string             `json:"debtor,omitempty"`
	Creditor       string             `json:"creditor,omitempty"`
	CreditorMember *protocol.MemberID `json:"creditor_member,omitzero"`
	Reference      string             `json:"reference,omitempty"`
	Date           string             `json:"date,omitempty"`
}

func newOriginal(selector payment.Selector, currency payment.Currency) *Original {
	original := &Original{
		Sequence: protocol.Sequence(selector.Sequence), ID: selector.ID, UETR: selector.UETR,
		TransactionID: selector.TransactionID, InstructionID: selector.InstructionID, EndToEndID: selector.EndToEndID,
		Debtor: selector.Debtor, Creditor: selector.Creditor, Reference: selector.Reference, Date: selector.Date.String(),
	}
	if selector.Sequence != 0 {
		original.Index = &selector.Index
	}
	if selector.HasMember {
		original.Member = new(protocol.MemberID(selector.Member))
	}
	if selector.HasCreditorMember {
		original.CreditorMember = new(protocol.MemberID(selector.CreditorMember))
	}
	if selector.Amount != 0 {
		original.Amount = currency.FormatAmount(selector.Amount)
	}
	return original
}

func (o *Original) parseSelector(currency payment.Currency) (selector payment.Selector, err error) {
	if (o.Sequence != 0) != (o.Index != nil) {
		return selector, errors.New("original has only one of sequence and index")
	}
	selector = payment.Selector{
		Sequence: uint64(o.Sequence), ID: o.ID, UETR: o.UETR, TransactionID: o.TransactionID, InstructionID: o.InstructionID, EndToEndID: o.EndToEndID,
		Debtor: o.Debtor, Creditor: o.Creditor, Reference: o.Reference,
	}
	if o.Index != nil {
		selector.Index = *o.Index
	}
	if selector.HasMember = o.Member != nil; selector.HasMember {
		selector.Member = int(*o.Member)
	}
	if selector.HasCreditorMember = o.CreditorMember != nil; selector.HasCreditorMember {
		selector.CreditorMember = int(*o.CreditorMember)
	}
	if selector.Date, err = payment.ParseDate(o.Date); err != nil {
		return selector, fmt.Errorf("original.date is %w", err)
	}
	if selector.Amount, err = currency.ParseAmount(cmp.Or(o.Amount, "0")); err != nil {
		return selector, fmt.Errorf("original.amount is invalid: %w", err)
	}
	if o.Amount != "" && selector.Amount <= 0 {
		return selector, errors.New("original.amount is not positive")
	}
	return selector, nil
}

func (p *Payment) setPurpose(transfer *payment.Transfer, currency payment.Currency) {
	if transfer.Purpose != payment.PurposePayment {
		p.Purpose = transfer.Purpose.String()
	}
	if original := &transfer.Original; transfer.Purpose == payment.PurposeReturn {
		p.ReturnReason, p.Original = original.ReturnReason, newOriginal(payment.Selector{
			Sequence: original.Sequence, Index: original.Index, ID: original.ID, Member: original.Member, HasMember: true, Amount: original.Amount,
		}, currency)
	}
}

// NewReturn returns the request for a return.
func NewReturn(request *payment.Return, currency payment.Currency) Payment {
	return Payment{
		Purpose: payment.PurposeReturn.String(), ID: request.ID, Debtor: request.Debtor, Reference: request.Reference, Date: request.Date.String(),
		Amount: currency.FormatAmount(request.Amount), Currency: currency.Code,
		Original: newOriginal(request.Original, currency), ReturnReason: request.Reason,
	}
}

// IsReturn reports whether the payment's purpose is payment.PurposeReturn.
func (p *Payment) IsReturn() bool { return p.Purpose == payment.PurposeReturn.String() }

// IsLiquidity reports whether the payment is a funding or a defunding.
func (p *Payment) IsLiquidity() bool {
	return p.Purpose == payment.PurposeFunding.String() || p.Purpose == payment.PurposeDefunding.String()
}

// ParseReturn is the inverse of NewReturn. An error begins with the name of a field.
func (p *Payment) ParseReturn(currency payment.Currency) (*payment.Return, error) {
	transfer, err := p.ParseTransfer(currency)
	switch {
	case err != nil:
		return nil, err
	case cmp.Or(p.Creditor, p.UETR, p.EndToEndID, p.InstructionID, p.TransactionID, transfer.FindCompactField()) != "" || p.ExpectedCreditorMember != nil || p.RequiresAcceptance:
		return nil, errors.New("purpose is return, which takes only id, original, amount, currency, debtor, reference, return_reason and date")
	}
	selector, err := cmp.Or(p.Original, &Original{}).parseSelector(currency)
	if err != nil {
		return nil, err
	}
	request := &payment.Return{
		ID: p.ID, Original: selector, Amount: transfer.Amount, Debtor: p.Debtor, Reason: p.ReturnReason, Reference: p.Reference, Date: transfer.Date,
	}
	return request, request.Validate()
}

// AccountStatusRequest asks to block, unblock or close an account.
type AccountStatusRequest struct {
	Status string `json:"status"`
}

// CurrentDay is the open business day.
type CurrentDay struct {
	Date          payment.Date `json:"date"`
	FirstSequence uint64       `json:"first_sequence"`
	CloseTime     time.Time    `json:"close_time"`
	// ProtocolVersion is the latest that the gateway knows the cluster to have reached. Release v0.4.0 omits it.
	ProtocolVersion int `json:"protocol_version,omitzero"`
}
