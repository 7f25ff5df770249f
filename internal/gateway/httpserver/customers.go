package httpserver

import (
	"context"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

var errUnknownAccount = newError(http.StatusNotFound, payment.ReasonUnknownAccount.String(), "the member has no account with exactly this ID")

// refuseCustomer returns refusal if accountID is an IBAN behind a settlement account. It precedes each instruction without
// an envelope, which would put that IBAN in the log of every replica.
func (s *Server) refuseCustomer(ctx context.Context, accountID string, refusal error) error {
	isCustomer, err := s.Sealer.FindCustomers(ctx, accountID)
	if err == nil && isCustomer[0] {
		return refusal
	}
	return err
}

// checkLiquidityAccount applies refuseCustomer to a valid funding or defunding.
func (s *Server) checkLiquidityAccount(ctx context.Context, transfer *api.Payment) error {
	field, accountID := "creditor", transfer.Creditor
	if accountID == "" {
		field, accountID = "debtor", transfer.Debtor
	}
	refusal := newInvalidError(fmt.Errorf("%s is a customer's IBAN under a mapped bank code, expected the settlement account", field))
	return s.refuseCustomer(ctx, accountID, refusal)
}

// mayReachFutureAccount reports whether transfer could settle if an ID that is now refused as a mistyped IBAN became an account.
// The ledger opens no ID of IBAN format under a mapped code, and credits another opened ID only if the transfer names its owner.
func mayReachFutureAccount(transfer *api.Payment) bool {
	isOpenable := func(accountID string) bool {
		id := payment.NormalizeAccountID(accountID)
		_, isMistyped := payment.FindMistypedBankCode(id)
		return isMistyped && !payment.HasIBANFormat(id)
	}
	return isOpenable(transfer.Debtor) || transfer.ExpectedCreditorMember != nil && isOpenable(transfer.Creditor)
}

// hasPayableMistypedIBAN reports whether transfer names an IBAN of the wrong size with valid check digits. The ledger accepts
// that, so a gateway of v0.5.0 pays it.
func hasPayableMistypedIBAN(transfer *api.Payment) bool {
	isPayable := func(accountID string) bool {
		id := payment.NormalizeAccountID(accountID)
		_, isMistyped := payment.FindMistypedBankCode(id)
		return isMistyped && payment.IsValidIBAN(id)
	}
	return isPayable(transfer.Debtor) || isPayable(transfer.Creditor)
}
