package payment

// MaxIBANKeySize is the largest size of a packed account that has an IBANKey, in bytes.
const MaxIBANKeySize = 14

// IBANKey identifies a valid IBAN. It is the form of that account in a compact transfer, as a little-endian number, plus 1.
// The zero value identifies none.
type IBANKey struct{ Low, High uint64 }

// IsZero reports whether key identifies no IBAN.
func (key IBANKey) IsZero() bool { return key.Low == 0 }

// NewIBANKey returns the key of id. It is zero unless id is a valid IBAN in electronic form that packs into MaxIBANKeySize bytes.
func NewIBANKey(id []byte) IBANKey {
	var parts ibanParts
	prefix, isValid := parts.parseText(id)
	if !isValid {
		return IBANKey{}
	}
	layout := &digitLayouts[parts.digitCount]
	key := IBANKey{Low: parts.high}
	key = key.prepend(parts.low, layout.lowSize)
	form := uint64(parts.countryIndex)
	if len(prefix) > 0 {
		if 2+len(prefix)+layout.lowSize+layout.highSize > MaxIBANKeySize {
			return IBANKey{}
		}
		for index := range prefix {
			key = key.prepend(uint64(prefix[len(prefix)-1-index]), 1)
		}
		key = key.prepend(uint64(len(prefix)), 1)
		form += formLetters
	}
	return key.prepend(form+1, 1)
}

// prepend inserts the lowest size bytes of number, at most 7, before those of key.
func (key IBANKey) prepend(number uint64, size int) IBANKey {
	shift := 8 * uint(size) & 63
	return IBANKey{Low: key.Low<<shift | number, High: key.High<<shift | key.Low>>(64-shift)}
}

// cutIBANKey returns the key of the packed account at the start of data, and that account's size. The size is 0 if the
// account has no key or is malformed.
func cutIBANKey(data []byte) (key IBANKey, size int) {
	var parts ibanParts
	_, size = parts.cutPacked(data)
	if size == 0 || size > MaxIBANKeySize {
		return IBANKey{}, 0
	}
	if len(data) < 16 {
		var padded [16]byte
		copy(padded[:], data)
		data = padded[:]
	}
	low, high := loadWords(data)
	lowMask, highMask := loadWords(byteMasks[16-size:])
	return IBANKey{Low: low&lowMask + 1, High: high & highMask}, size
}

// cutAccountKeys sets DebtorKey and CreditorKey in place of Account and Creditor, if MayOmitAccounts allows that and both
// accounts have a key. It returns their size in data, or else 0.
func (instruction *Instruction) cutAccountKeys(data []byte, flags byte) (size int) {
	if !instruction.MayOmitAccounts || instruction.Purpose != PurposePayment || flags&hasDebtorSpelling != 0 {
		return 0
	}
	debtor, debtorSize := cutIBANKey(data)
	creditor, creditorSize := cutIBANKey(data[debtorSize:])
	if debtorSize == 0 || creditorSize == 0 {
		return 0
	}
	instruction.DebtorKey = debtor
	instruction.CreditorKey = creditor
	return debtorSize + creditorSize
}
