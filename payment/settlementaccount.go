package payment

import (
	"bytes"
	"strings"
)

const (
	// formBankCode begins an account of a compact transfer that is the size of a bank code, and that code.
	formBankCode = 0xe0
	// debtorIBANNumber and creditorIBANNumber precede the IBAN of such an account in the plaintext of the envelope.
	debtorIBANNumber   = 0x08
	creditorIBANNumber = 0x09
)

// From protocol version 6, AppendSetSettlementAccount has ReasonAccountLimit beyond these limits and MaxListedBankCodes.
const (
	// MaxMappingMoves bounds the settlement accounts of one bank code that its owner replaces within the duplicate window.
	MaxMappingMoves = 32
	// MaxUnassignedMappings bounds the unassigned bank codes that one member of a trial cluster maps.
	MaxUnassignedMappings = 256
)

var errInvalidBankCode = &FieldError{Field: "code", Problem: "is not a country code and that country's bank identifier, such as DE37040044 or GBNWBK"}

// AppendSetSettlementAccount appends an instruction after which transfers from and to the IBANs under a bank code of the
// signing member settle on one of its accounts. Its error is a *FieldError.
func AppendSetSettlementAccount(buffer []byte, bankCode, accountID string) ([]byte, error) {
	if !IsValidBankCode(bankCode) {
		return buffer, errInvalidBankCode
	}
	read, err := AppendReadBalance(nil, accountID)
	if err != nil {
		return buffer, &FieldError{Field: "settlement_account", Problem: "is not a valid account ID"}
	}
	buffer = append(buffer, byte(KindSetSettlementAccount), byte(len(bankCode)))
	return append(append(buffer, bankCode...), read[1:]...), nil
}

// DecodeSetSettlementAccount is the inverse of AppendSetSettlementAccount. The results point into data.
func DecodeSetSettlementAccount(data []byte) (bankCode, accountID []byte, isValid bool) {
	bankCode, size := cutBankCode(data)
	return bankCode, data[size:], size != 0 && Kind(data[0]) == KindSetSettlementAccount && accountIDRule.accepts(data[size:], false)
}

// cutBankCode decodes any byte, the size of a bank code, and that code. It returns a size of 0 if they are malformed.
func cutBankCode(data []byte) (code []byte, size int) {
	if len(data) < 2 || len(data) < 2+int(data[1]) {
		return nil, 0
	}
	code = data[2 : 2+int(data[1])]
	if !IsValidBankCode(string(code)) {
		return nil, 0
	}
	return code, 2 + len(code)
}

// BankCodeAccounts marks each account of a transfer that stands for the settlement account of a bank code, and is no account's ID.
type BankCodeAccounts struct {
	Debtor, Creditor bool
	// HasOtherDebtor marks a return whose debtor has not received its original.
	HasOtherDebtor bool
}

// CurrentMappingVersion is the protocol version from which the ledger reads the result of SelectCurrentMapping.
const CurrentMappingVersion = 6

// SelectCurrentMapping makes a return with a hidden debtor debit the current settlement account of that bank code, in place of the one
// that received its original. Such a return names no member, and Original.Member must own its creditor.
func (fields *Fields) SelectCurrentMapping() {
	fields.HasCreditorMember = false
	fields.CreditorMember = 0
}

// SelectsCurrentMapping reports whether the decoded instruction has the form of SelectCurrentMapping.
func (fields *Fields) SelectsCurrentMapping() bool {
	return fields.Purpose == PurposeReturn && fields.Envelope.HidesDebtor && !fields.HasCreditorMember
}

// HideAccounts makes AppendEnvelopeHeader write the bank code in place of each selected account, and AppendPlaintext write
// its IBAN. A selected account must be a valid IBAN or, in a return, a bank code, for which the plaintext has no IBAN.
func (fields *Fields) HideAccounts(hidesDebtor, hidesCreditor bool) {
	fields.hidesDebtor = hidesDebtor
	fields.hidesCreditor = hidesCreditor
	if hidesDebtor {
		fields.DebtorSpelling = nil
	}
}

// appendCompactAccount appends the account id or, if isHidden is set, its bank code.
func appendCompactAccount(buffer, id []byte, isHidden bool) []byte {
	if !isHidden {
		return appendPackedAccount(buffer, id)
	}
	if IsValidBankCode(string(id)) {
		return append(append(buffer, formBankCode, byte(len(id))), id...)
	}
	sizeOffset := len(buffer) + 1
	buffer = AppendBankCode(append(buffer, formBankCode, 0), string(id))
	buffer[sizeOffset] = byte(len(buffer) - sizeOffset - 1)
	return buffer
}

// cutCompactAccount is cutPackedAccount that also accepts a bank code.
func cutCompactAccount(data []byte, buffer *identifierBuffer) (text []byte, size int, isBankCode bool) {
	if len(data) > 0 && data[0] == formBankCode {
		text, size = cutBankCode(data)
		return text, size, true
	}
	text, size = cutPackedAccount(data, buffer)
	return text, size, false
}

func (fields *Fields) appendHiddenAccounts(buffer []byte) []byte {
	if fields.hidesDebtor && !IsValidBankCode(string(fields.Account)) {
		buffer = append(append(buffer, debtorIBANNumber), fields.Account...)
	}
	if fields.hidesCreditor && !IsValidBankCode(string(fields.Creditor)) {
		buffer = append(append(buffer, creditorIBANNumber), fields.Creditor...)
	}
	return buffer
}

// cutHiddenAccount returns the IBAN with which plaintext ends if account is a bank code, and otherwise account. Only a
// return may omit that IBAN.
func (fields *Fields) cutHiddenAccount(plaintext []byte, number byte, account []byte, isBankCode bool) (rest, id []byte, isValid bool) {
	if !isBankCode {
		return plaintext, account, true
	}
	rest, id, hasIBAN := bytes.Cut(plaintext, []byte{number})
	if !hasIBAN {
		return plaintext, account, fields.Purpose == PurposeReturn
	}
	return rest, id, IsValidIBAN(string(id)) && GetBankCode(string(id)) == string(account)
}

// replaceHiddenAccounts replaces each account of transfer that envelope hides by its bank code.
func (transfer *Transfer) replaceHiddenAccounts(envelope *Envelope) {
	if envelope.HidesDebtor && IsValidIBAN(transfer.Debtor) {
		transfer.Debtor = GetBankCode(transfer.Debtor)
	}
	if envelope.HidesCreditor && IsValidIBAN(transfer.Creditor) {
		transfer.Creditor = GetBankCode(transfer.Creditor)
	}
}

// newPlaceholderIBAN returns the IBAN whose BBAN has only zeros beside a valid bankCode.
func newPlaceholderIBAN(bankCode string) string {
	country := bankCode[:2]
	format := getIBANFormat(country)
	prefix := strings.Repeat("0", format.bankCodeOffset) + bankCode[2:]
	return NewIBAN(country, prefix+strings.Repeat("0", max(format.size, minIBANSize)-bbanOffset-len(prefix)))
}
