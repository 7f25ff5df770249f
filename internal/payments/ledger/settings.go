package ledger

import (
	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// applySetting executes a valid instruction of payment.KindSetAcceptance or payment.KindSetSettlementAccount, which
// is in the instruction at index of request.
func (ledger *Ledger) applySetting(request *application.Request, index int, data []byte) payment.Reason {
	if payment.Kind(data[0]) == payment.KindSetSettlementAccount {
		position := payment.Position{Sequence: request.Sequence, Index: uint32(request.Index + index)}
		return ledger.setSettlementAccount(request.Member, position, data)
	}
	ledger.state.reservations.getMember(request.Member).mode = payment.AcceptanceMode(data[1])
	return payment.ReasonNone
}

// applySequencedSetting stores no future block, which would refuse every later setting of the member.
func (ledger *Ledger) applySequencedSetting(request *application.Request, index int) payment.Reason {
	readSequence, setting, _ := payment.DecodeSequencedSetting(request.Instructions[index]) // Decode has validated it.
	own := ledger.state.reservations.getMember(request.Member)
	if readSequence < own.settingSequence {
		return payment.ReasonExpired
	}
	reason := ledger.applySetting(request, index, setting)
	if reason == payment.ReasonNone {
		own.settingSequence = min(readSequence, request.Sequence)
	}
	return reason
}
