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
}

func newOriginal(selector payment.Selector, currency payment.Currency) *Original {
	original := &Original{Sequence: protocol.Sequence(selector.Sequence), ID: selector.ID, UETR: selector.UETR}
	if selector.Sequence != 0 {
		original.Index = &selector.Index
	}
	if selector.HasMember {
		original.Member = new(protocol.MemberID(selector.Member))
	}
	if selector.Amount != 0 {
		original.Amount = currency.FormatAmount(selector.Amount)
	}
	return original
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
	transfer, err := p.parseTransfer(currency)
	original := cmp.Or(p.Original, &Original{})
	switch {
	case err != nil:
		return nil, err
	case cmp.Or(p.Creditor, p.UETR, p.EndToEndID, p.InstructionID, p.TransactionID) != "" || p.ExpectedCreditorMember != nil:
		return nil, errors.New("purpose is return, which takes only id, original, amount, currency, debtor, reference, return_reason and date")
	case (original.Sequence != 0) != (original.Index != nil):
		return nil, errors.New("original has only one of sequence and index")
	}
	selector := payment.Selector{Sequence: uint64(original.Sequence), ID: original.ID, UETR: original.UETR}
	if original.Index != nil {
		selector.Index = *original.Index
	}
	if selector.HasMember = original.Member != nil; selector.HasMember {
		selector.Member = int(*original.Member)
	}
	if selector.Amount, err = currency.ParseAmount(cmp.Or(original.Amount, "0")); err != nil {
		return nil, fmt.Errorf("original.amount is invalid: %w", err)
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
}
