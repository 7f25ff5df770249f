package ledger

import (
	"testing"

	"mirova.example/viewsync/payment"
)

func TestCopyOfAConcurrentSettingUndoesNoLaterOne(t *testing.T) {
	for _, settings := range [][2][]byte{
		{payment.AppendSetAcceptance(nil, payment.AcceptanceManual), payment.AppendSetAcceptance(nil, payment.AcceptanceOffline)},
		{encodeMapping(germanBankCode, "first"), encodeMapping(germanBankCode, "second")},
	} {
		h, _, bank := newMappingHarness(t)
		h.beginVersion6()
		bank.requireReason(encodeMapping(germanBankCode, getGeneratedID(1)), payment.ReasonNone)
		first, second := payment.AppendSequencedSetting(nil, h.block.Sequence, settings[0]), payment.AppendSequencedSetting(nil, h.block.Sequence, settings[1])
		bank.requireReason(first, payment.ReasonNone)
		bank.requireReason(second, payment.ReasonExpired)
		bank.requireReason(first, payment.ReasonNone)
		bank.requireReason(payment.AppendSequencedSetting(nil, h.block.Sequence, settings[1]), payment.ReasonNone)
		bank.requireReason(first, payment.ReasonExpired)
	}
}

func TestConcurrentMovesOfDifferentCodesAllApply(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true}).beginVersion2().beginVersion5()
	h.beginVersion6()
	bank := h.openSession(0, 1)
	bank.requireReason(encodeOpen("second"), payment.ReasonNone)
	for _, accountID := range []string{getGeneratedID(0), "second"} {
		readSequence := h.block.Sequence
		for index := range 3 {
			bank.requireReason(payment.AppendSequencedSetting(nil, readSequence, encodeMapping(formatBankCode(index), accountID)), payment.ReasonNone)
		}
	}
}
