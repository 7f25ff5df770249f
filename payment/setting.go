package payment

import "encoding/binary"

const sequencedSettingHeaderSize = 1 + 8

// AppendSequencedSetting appends an instruction that executes setting, a result of AppendSetAcceptance or of
// AppendSetSettlementAccount. readSequence is a block that executed after the change began. The result is ReasonExpired if a
// setting of the member with a higher readSequence has been applied, so a delayed change never undoes a later one.
func AppendSequencedSetting(buffer []byte, readSequence uint64, setting []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(append(buffer, byte(KindSequencedSetting)), readSequence), setting...)
}

// DecodeSequencedSetting is the inverse of AppendSequencedSetting. setting points into data.
func DecodeSequencedSetting(data []byte) (readSequence uint64, setting []byte, isValid bool) {
	if len(data) <= sequencedSettingHeaderSize || Kind(data[0]) != KindSequencedSetting {
		return 0, nil, false
	}
	setting = data[sequencedSettingHeaderSize:]
	isSetting := Kind(setting[0]) == KindSetAcceptance || Kind(setting[0]) == KindSetSettlementAccount
	return binary.LittleEndian.Uint64(data[1:]), setting, isSetting && isValidAcceptanceInstruction(setting)
}
