package ledger

import (
	"math"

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
	isConcurrent := readSequence == own.settingSequence && ledger.state.version >= versionConcurrentSettings
	if readSequence < own.settingSequence || isConcurrent && ledger.mayUndoSetting(request.Member, readSequence, setting) {
		return payment.ReasonExpired
	}
	reason := ledger.applySetting(request, index, setting)
	if reason == payment.ReasonNone {
		own.settingSequence = min(readSequence, request.Sequence)
	}
	return reason
}

// mayUndoSetting reports whether setting would replace a value that member may have set after block readSequence.
func (ledger *Ledger) mayUndoSetting(member int, readSequence uint64, setting []byte) bool {
	s := ledger.state
	if payment.Kind(setting[0]) != payment.KindSetSettlementAccount {
		return s.reservations.getMember(member).mode != payment.AcceptanceMode(setting[1])
	}
	code, accountID, _ := payment.DecodeSetSettlementAccount(setting) // Decode has validated it.
	use := s.bankCodes.getUse(padBankCode(code))
	_, hasMoved := s.formerMappings.findAccount(use.Code, payment.Position{Sequence: readSequence, Index: math.MaxUint32})
	account, result := ledger.readAccount(member, accountID)
	return hasMoved && result.Reason == payment.ReasonNone && account != int(use.SettlementAccount)
}
