package ledger

import (
	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// applySetting executes a valid instruction of payment.KindSetAcceptance or payment.KindSetSettlementAccount.
func (ledger *Ledger) applySetting(member int, data []byte) payment.Reason {
	if payment.Kind(data[0]) == payment.KindSetSettlementAccount {
		return ledger.setSettlementAccount(member, data)
	}
	ledger.state.reservations.getMember(member).mode = payment.AcceptanceMode(data[1])
	return payment.ReasonNone
}

// applySequencedSetting stores no future block, which would refuse every later setting of the member.
func (ledger *Ledger) applySequencedSetting(caller *application.Context, data []byte) payment.Reason {
	readSequence, setting, _ := payment.DecodeSequencedSetting(data) // Decode has validated it.
	own := ledger.state.reservations.getMember(caller.Member)
	if readSequence < own.settingSequence {
		return payment.ReasonExpired
	}
	reason := ledger.applySetting(caller.Member, setting)
	if reason == payment.ReasonNone {
		own.settingSequence = min(readSequence, caller.Sequence)
	}
	return reason
}
