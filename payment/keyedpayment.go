package payment

// MaxIBANKeySize is the largest size of a packed account that has an IBANKey, in bytes.
const MaxIBANKeySize = 14

// IBANKey is an account of at most MaxIBANKeySize bytes as a compact transfer packs it, as a little-endian number, plus 1.
// The key of a valid IBAN is never zero.
type IBANKey struct{ Low, High uint64 }

// NewIBANKey returns the key of id, if id is a valid IBAN in electronic form that has one.
func NewIBANKey(id []byte) (key IBANKey, exists bool) {
	var buffer identifierBuffer
	packed, isPacked := appendPackedIBAN(buffer[:0], id)
	if !isPacked || len(packed) > MaxIBANKeySize {
		return IBANKey{}, false
	}
	return loadIBANKey(buffer[:], len(packed)), true
}

// loadIBANKey takes the first size of at least 16 bytes.
func loadIBANKey(data []byte, size int) IBANKey {
	low, high := loadWords(data)
	lowMask, highMask := loadWords(byteMasks[16-size:])
	return IBANKey{Low: low&lowMask + 1, High: high & highMask}
}

// ibanKeyForm gives the size of a packed IBAN from its first two bytes, without a branch on its form.
type ibanKeyForm struct {
	// prefixMask is 0xff if the second byte is the size of a prefix, and otherwise 0.
	prefixMask byte
	// sizes is indexed by the size of the prefix. An element is 0 if such an account has no key.
	sizes [15]byte
}

// ibanKeyForms is indexed by the first byte of a packed account.
var ibanKeyForms = listIBANKeyForms()

func listIBANKeyForms() (forms [256]ibanKeyForm) {
	for index := range packedCountries {
		forms[formLetters+index].prefixMask = 0xff
		bbanSize := int(packedCountries[index].ibanSize) - bbanOffset
		for prefixSize := range min(bbanSize+1, len(ibanKeyForm{}.sizes)) {
			layout := &digitLayouts[bbanSize-prefixSize]
			form, size := index, 1+layout.lowSize+layout.highSize
			if prefixSize > 0 {
				form += formLetters
				size += 1 + prefixSize
			}
			if size <= MaxIBANKeySize {
				forms[form].sizes[prefixSize] = byte(size)
			}
		}
	}
	return forms
}

// cutIBANKey returns a size of 0 unless data begins with the form of an account that has a key. It does not validate that account.
func cutIBANKey(data []byte) (key IBANKey, size int) {
	window := data
	if len(data) < 16 {
		window = make([]byte, 16)
		copy(window, data)
	}
	form := &ibanKeyForms[window[0]]
	size = int(form.sizes[min(window[1]&form.prefixMask, byte(len(form.sizes)-1))])
	if size > len(data) {
		return IBANKey{}, 0
	}
	return loadIBANKey(window, size), size
}

// KeyedPayment is a compact payment whose accounts are left packed, for a reader that can look them up by key.
type KeyedPayment struct {
	Debtor, Creditor IBANKey
	instruction      Instruction
}

// Decode reports whether data is a compact payment without a DebtorSpelling whose accounts have the form of keys. That payment
// is valid only if NewIBANKey gives both keys for some ID.
func (p *KeyedPayment) Decode(data []byte) bool {
	if !PeekIsCompactPayment(data) {
		return false
	}
	// Clearing all fields would take write barriers during a collection, and a fifth of the time otherwise.
	instruction := &p.instruction
	instruction.MayOmitID = true
	instruction.Date = 0
	instruction.ExpiresAt = 0
	instruction.RequiresAcceptance = false
	instruction.HasCreditorMember = false
	instruction.Envelope = Envelope{}
	flags, rest, isValid := instruction.cutCompactHead(data)
	if !isValid || flags&hasDebtorSpelling != 0 {
		return false
	}
	var debtorSize, creditorSize int
	p.Debtor, debtorSize = cutIBANKey(rest)
	p.Creditor, creditorSize = cutIBANKey(rest[debtorSize:])
	return debtorSize != 0 && creditorSize != 0 && instruction.decodeCompactTail(data[0], flags, rest[debtorSize+creditorSize:])
}

// GetTerms returns the Amount, Date, ExpiresAt, RequiresAcceptance, Envelope and any CreditorMember of the decoded payment. The
// accounts are empty, and other text may be that of an earlier payment.
func (p *KeyedPayment) GetTerms() *Instruction { return &p.instruction }
