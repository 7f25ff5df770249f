package access

import (
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/payment"
)

// maxEncodedLimitsSize lets the limits fit the header of a request that a standby forwards.
const maxEncodedLimitsSize = 4000

// Limits restricts the transfers of a token. A nil *Limits allows every transfer. See journal/token-limits.md.
type Limits struct {
	// MaxAmount, unless it is nil, is the largest amount of one transfer.
	MaxAmount *int64 `toml:"max_amount_minor_units,omitempty" json:"max_amount,omitzero"`
	// Accounts, unless it is nil, lists the member's accounts that the token may use. Its elements are normalized.
	Accounts []string `toml:"accounts,omitempty" json:"accounts,omitzero"`
}

// normalize also validates the limits.
func (l *Limits) normalize() error {
	if l == nil {
		return nil
	}
	if l.MaxAmount != nil && *l.MaxAmount <= 0 {
		return fmt.Errorf("the largest amount is %d minor units, expected at least 1", *l.MaxAmount)
	}
	if len(l.Accounts) == 0 && (l.Accounts != nil || l.MaxAmount == nil) {
		return errors.New("the list of accounts is empty, expected at least one account")
	}
	for index, account := range l.Accounts {
		l.Accounts[index] = payment.NormalizeAccountID(account)
		if err := payment.ValidateAccountID(l.Accounts[index]); err != nil {
			return fmt.Errorf("element %d of the list of accounts: %w", index, err)
		}
	}
	if size := len(l.Encode()); size > maxEncodedLimitsSize {
		return fmt.Errorf("the limits have %d bytes, expected at most %d; divide the accounts among several tokens", size, maxEncodedLimitsSize)
	}
	return nil
}

// Encode returns the argument of DecodeLimits, which is a valid header value.
func (l *Limits) Encode() string {
	if l == nil {
		return ""
	}
	encoded, _ := json.Marshal(l) // Valid account IDs are valid UTF-8.
	return string(encoded)
}

// DecodeLimits refuses a limit that it does not know, since ignoring it would allow more than the token does.
func DecodeLimits(encoded string) (limits *Limits, _ error) {
	if encoded == "" {
		return nil, nil
	}
	if err := json.Unmarshal([]byte(encoded), &limits, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("decode the limits of the token: %w", err)
	}
	return limits, nil
}

// CheckTransfer returns an error, which begins with the name of a field, unless l allows a token to send or to cancel
// transfer. l must not be nil.
func (l *Limits) CheckTransfer(transfer *payment.Transfer, currency payment.Currency) error {
	if l.isExceededBy(transfer.Amount) {
		return fmt.Errorf("amount is %s, expected at most the token's limit of %s", currency.FormatAmount(transfer.Amount), currency.FormatAmount(*l.MaxAmount))
	}
	if transfer.Purpose == payment.PurposeFunding {
		return l.checkAccount("creditor", transfer.Creditor)
	}
	return l.checkAccount("debtor", transfer.Debtor)
}

// CheckDecision is CheckTransfer for accepting or rejecting the incoming transfer. Its error omits the amount, which the
// caller has not sent and may have no scope to read.
func (l *Limits) CheckDecision(transfer *payment.Transfer, currency payment.Currency) error {
	if l.isExceededBy(transfer.Amount) {
		return fmt.Errorf("amount exceeds the token's limit of %s", currency.FormatAmount(*l.MaxAmount))
	}
	return l.checkAccount("creditor", transfer.Creditor)
}

func (l *Limits) isExceededBy(amount int64) bool { return l.MaxAmount != nil && amount > *l.MaxAmount }

func (l *Limits) checkAccount(field, account string) error {
	switch {
	case l.Accounts == nil || slices.Contains(l.Accounts, payment.NormalizeAccountID(account)):
		return nil
	case account == "":
		return fmt.Errorf("%s is missing, expected one of the token's accounts", field)
	}
	return fmt.Errorf("%s is not one of the token's accounts", field)
}
