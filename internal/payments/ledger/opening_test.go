package ledger

import (
	"testing"

	"mirova.example/viewsync/payment"
)

func TestOpeningRevealsNoAccountUnderAForeignBankCode(t *testing.T) {
	h := newHarness(t, Rules{BankCodes: map[string]int{"DE37040044": 1}}).beginVersion2()
	owner, other := h.openSession(2, 1), h.openSession(0, 1)
	existing := requireValue(payment.AppendOpenAccount(nil, germanIBAN))
	absent := requireValue(payment.AppendOpenAccount(nil, payment.NewIBAN("DE", "370400440000000001")))
	owner.requireReason(existing, payment.ReasonNone)
	other.requireReason(existing, payment.ReasonAccountExists)
	h.beginVersion4()
	other.requireReason(existing, payment.ReasonBankCodeNotOwned)
	other.requireReason(absent, payment.ReasonBankCodeNotOwned)
	owner.requireReason(existing, payment.ReasonAccountExists)
	owner.requireReason(absent, payment.ReasonNone)
}
