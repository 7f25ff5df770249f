package payment

import (
	"fmt"
	"slices"
)

// Limits of Details.
const (
	// MaxNameLength and MaxAddressLength are in characters.
	MaxNameLength    = 140
	MaxAddressLength = 700
	// MaxDetailsSize bounds the UTF-8 bytes of a payment's reference and Details together.
	MaxDetailsSize = 2000
)

// Details describe the parties of a payment. Each is optional. Like the reference, they travel in an envelope that only
// the paying and the receiving member can open. They need CompactVersion.
type Details struct {
	DebtorName      string
	CreditorName    string
	DebtorAddress   string
	CreditorAddress string
	// DebtorBIC and CreditorBIC name the parties' banks, in 8 or 11 upper-case letters and digits.
	DebtorBIC   string
	CreditorBIC string
	// PurposeCode is an ISO 20022 code of up to 4 characters, such as SALA.
	PurposeCode string
}

// DetailNames are the names in JSON and CSV of the results of Details.ListFields.
var DetailNames = [...]string{"debtor_name", "creditor_name", "debtor_address", "creditor_address", "debtor_bic", "creditor_bic", "purpose_code"}

// ListFields returns a pointer to each field, in the order of DetailNames.
func (d *Details) ListFields() [len(DetailNames)]*string {
	return [...]*string{&d.DebtorName, &d.CreditorName, &d.DebtorAddress, &d.CreditorAddress, &d.DebtorBIC, &d.CreditorBIC, &d.PurposeCode}
}

var (
	nameRule        = textRule{minLength: 1, maxLength: MaxNameLength}
	addressRule     = textRule{minLength: 1, maxLength: MaxAddressLength}
	bicRule         = textRule{minLength: 8, maxLength: 11}
	purposeCodeRule = textRule{minLength: 1, maxLength: 4}
	detailRules     = [len(DetailNames)]*textRule{&nameRule, &nameRule, &addressRule, &addressRule, &bicRule, &bicRule, &purposeCodeRule}
)

// findDetailProblem is textRule.findProblem for the detail at index of DetailNames.
func findDetailProblem(index int, text []byte) string {
	rule := detailRules[index]
	if rule != &bicRule {
		return rule.findProblem(text)
	}
	hasBICLength := len(text) == rule.minLength || len(text) == rule.maxLength
	if !hasBICLength || !isAlphanumeric(text) || !isLetter(text[4]) || !isLetter(text[5]) {
		return "is not a BIC of 8 or 11 upper-case letters and digits, such as COBADEFFXXX"
	}
	return ""
}

// FindCompactField returns the name of the first field that is set and needs CompactVersion, or empty text.
func (transfer *Transfer) FindCompactField() string {
	if transfer.ExpiresAt != 0 {
		return errInvalidDeadline.Field
	}
	return transfer.findDetail()
}

// findDetail returns the name of the first field that is set, or empty text.
func (d *Details) findDetail() string {
	for index, text := range d.ListFields() {
		if *text != "" {
			return DetailNames[index]
		}
	}
	return ""
}

func (transfer *Transfer) validateCompactFields() error {
	field := transfer.FindCompactField()
	switch {
	case transfer.RequiresAcceptance && transfer.ExpiresAt == 0:
		return &FieldError{Field: "requires_acceptance", Problem: "is set without expires_at"}
	case field == "":
		return nil
	case transfer.Purpose != PurposePayment:
		return &FieldError{Field: field, Problem: "is set in a " + transfer.Purpose.String()}
	case transfer.ExpiresAt != 0 && !transfer.ExpiresAt.isInRange():
		return errInvalidDeadline
	}
	totalSize := len(transfer.Reference)
	for index, text := range transfer.ListFields() {
		if *text == "" {
			continue
		}
		problem := findDetailProblem(index, []byte(*text))
		totalSize += len(*text)
		if problem == "" && totalSize > MaxDetailsSize {
			problem = fmt.Sprintf("brings the reference and the details to %d bytes in UTF-8, expected at most %d", totalSize, MaxDetailsSize)
		}
		if problem != "" {
			return &FieldError{Field: DetailNames[index], Problem: problem}
		}
	}
	return nil
}

// appendEncoding appends each field that is set as its index in DetailNames plus 1, and its text. Text has no control
// character, so the next number ends it.
func (d *Details) appendEncoding(buffer []byte) []byte {
	for index, text := range d.ListFields() {
		if *text != "" {
			buffer = append(append(buffer, byte(index+1)), *text...)
		}
	}
	return buffer
}

// cutText splits data before its first control character.
func cutText(data []byte) (text, rest []byte) {
	size := slices.IndexFunc(data, func(character byte) bool { return character < ' ' })
	if size < 0 {
		return data, nil
	}
	return data[:size], data[size:]
}

// decodeDetails decodes a reference that the result of Details.appendEncoding follows.
func (fields *Fields) decodeDetails(data []byte) (isValid bool) {
	if isPrintableASCII(data) {
		fields.Reference = data
		return referenceRule.accepts(data, true)
	}
	fields.Reference, fields.details = cutText(data)
	totalSize, previousNumber := len(fields.Reference), 0
	for rest := fields.details; len(rest) > 0; {
		number := int(rest[0])
		var text []byte
		text, rest = cutText(rest[1:])
		isNextDetail := number > previousNumber && number <= len(DetailNames) && fields.Purpose == PurposePayment
		if !isNextDetail || findDetailProblem(number-1, text) != "" {
			return false
		}
		totalSize += len(text)
		previousNumber = number
	}
	return totalSize <= MaxDetailsSize && referenceRule.accepts(fields.Reference, false)
}

func (fields *Fields) copyDetails() (details Details) {
	for rest := fields.details; len(rest) > 0; {
		field := details.ListFields()[rest[0]-1]
		var text []byte
		text, rest = cutText(rest[1:])
		*field = string(text)
	}
	return details
}
