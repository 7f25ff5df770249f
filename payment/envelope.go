package payment

import (
	"bytes"
	"encoding/binary"
	"math"
)

// An envelope is the sender's and the recipient's key number (varints), a salt, the ciphertext and a tag. Its plaintext is
// the reference, the details, hidden accounts, a return's digest, and zeros. docs/reference/receipt-format.md specifies the encryption.
const (
	// EnvelopeSaltSize is in bytes.
	EnvelopeSaltSize = 6
	// EnvelopeTagSize is in bytes.
	EnvelopeTagSize = 20

	// A plaintext is padded to a multiple of referencePadding if it has only a reference, and otherwise of detailsPadding.
	referencePadding = 16
	detailsPadding   = 64
	maxPlaintextSize = 2112
	// returnDigestNumber precedes the InstructionID of a return, which is a hash of its reference among other fields.
	returnDigestNumber = 0x0a
)

// EnvelopeState says why the reference and the details of a transfer are absent.
type EnvelopeState uint8

// The states of an envelope.
const (
	// EnvelopeAbsent means that the transfer has no envelope, or that it has been opened.
	EnvelopeAbsent EnvelopeState = iota
	// EnvelopeSealed means that the envelope has not been opened, or belongs to other members.
	EnvelopeSealed
	// EnvelopeUnreadable means that the envelope names a key of the reader, but that the reader has lost that key, or that the
	// payer did not seal a valid plaintext with it.
	EnvelopeUnreadable
)

// String returns the name used in files and JSON, which is empty for EnvelopeAbsent.
func (state EnvelopeState) String() string { return [...]string{"", "sealed", "unreadable"}[state] }

// Envelope is the encrypted part of a decoded transfer.
type Envelope struct {
	State EnvelopeState
	// HidesDebtor and HidesCreditor mean that the account is a bank code, and that the envelope holds the IBAN.
	HidesDebtor, HidesCreditor bool
	// SealedSize is the size of the ciphertext and the tag, with which the instruction ends.
	SealedSize              uint16
	SenderKey, RecipientKey KeyNumber
}

// KeyNumber names a gateway key of a member for ever. For a member with a replica, it is the ID of that client key.
type KeyNumber uint32

// GetKeyID returns the ID of the client key.
func (number KeyNumber) GetKeyID() int { return int(uint16(number)) }

// NewKeyNumber returns the number of a participant's key, whose keyID stays the same in each generation of its keys.
func NewKeyNumber(keyID, generation int) KeyNumber { return KeyNumber(generation<<16 | keyID) }

// GetGeneration returns generation of NewKeyNumber. It is 0 for a member with a replica.
func (number KeyNumber) GetGeneration() int { return int(number >> 16) }

// GetEnvelopeHeader returns what an envelope authenticates of data, a transfer whose last sealedSize bytes are the ciphertext
// and the tag. That excludes the tag of a cancellation or an expiry, so either needs no new envelope.
func GetEnvelopeHeader(data []byte, sealedSize int) []byte {
	if kind := Kind(data[0]); kind == cancellationTag || kind == expiryTag {
		data = data[1:]
	}
	return data[:len(data)-sealedSize]
}

// HidesAccount reports whether the transfer names a bank code.
func (e *Envelope) HidesAccount() bool { return e.HidesDebtor || e.HidesCreditor }

// Opener opens envelopes with the keys of one reader.
type Opener interface {
	// OpenEnvelope calls SetPlaintext if instruction, which was decoded from data, has an envelope that names a key
	// of the reader. An error means that a later call may still open the envelope.
	OpenEnvelope(data []byte, instruction *Instruction) error
}

// NoKeys is the Opener of a reader that needs only the public fields.
type NoKeys struct{}

// OpenEnvelope implements Opener.
func (NoKeys) OpenEnvelope([]byte, *Instruction) error { return nil }

// NeedsEnvelope reports whether the decoded transfer has a field that only its two members may read. A funding or
// defunding has none, because the ledger compares its content.
func (fields *Fields) NeedsEnvelope() bool {
	hasText := len(fields.Reference) > 0 || len(fields.details) > 0 || fields.hidesDebtor || fields.hidesCreditor
	return hasText && !fields.Purpose.IsLiquidity() || fields.hasReturnDigest()
}

func (fields *Fields) hasReturnDigest() bool {
	return fields.Purpose == PurposeReturn && len(fields.InstructionID) > 0
}

// AppendEnvelopeHeader is AppendCompact for a transfer that satisfies NeedsEnvelope. The caller appends the ciphertext of
// AppendPlaintext, and the tag.
func (fields *Fields) AppendEnvelopeHeader(buffer []byte, senderKey, recipientKey KeyNumber, salt [EnvelopeSaltSize]byte) []byte {
	buffer = fields.appendCompactFields(fields.appendPrefixes(buffer), compactHasEnvelope)
	buffer = binary.AppendUvarint(buffer, uint64(senderKey))
	buffer = binary.AppendUvarint(buffer, uint64(recipientKey))
	return append(buffer, salt[:]...)
}

// AppendPlaintext appends the padded fields that AppendEnvelopeHeader omits.
func (fields *Fields) AppendPlaintext(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, fields.Reference...), fields.details...)
	buffer = fields.appendHiddenAccounts(buffer)
	if fields.hasReturnDigest() {
		buffer = append(append(buffer, returnDigestNumber), fields.InstructionID...)
	}
	size, padding := len(buffer)-start, referencePadding
	if size > len(fields.Reference) {
		padding = detailsPadding
	}
	return append(buffer, make([]byte, -size&(padding-1))...)
}

// SetPlaintext replaces the envelope with the fields in plaintext, into which they then point. If plaintext is empty or
// invalid, it only sets EnvelopeUnreadable.
func (fields *Fields) SetPlaintext(plaintext []byte) {
	text, digest, hasDigest := bytes.Cut(bytes.TrimRight(plaintext, "\x00"), []byte{returnDigestNumber})
	isDigestValid := !hasDigest || fields.Purpose == PurposeReturn && paymentIDRule.accepts(digest, false)
	text, creditor, isCreditorValid := fields.cutHiddenAccount(text, creditorIBANNumber, fields.Creditor, fields.Envelope.HidesCreditor)
	text, debtor, isDebtorValid := fields.cutHiddenAccount(text, debtorIBANNumber, fields.Account, fields.Envelope.HidesDebtor)
	if len(plaintext) == 0 || !isDigestValid || !isCreditorValid || !isDebtorValid || !fields.decodeDetails(text) {
		fields.Reference = nil
		fields.details = nil
		fields.Envelope.State = EnvelopeUnreadable
		return
	}
	if hasDigest {
		fields.InstructionID = digest
	}
	fields.Account = debtor
	fields.Creditor = creditor
	fields.Envelope = Envelope{}
}

func (fields *Fields) decodeEnvelope(data []byte) (isValid bool) {
	senderKey, senderSize := cutUvarint(data)
	recipientKey, recipientSize := cutUvarint(data[senderSize:])
	sealedSize := len(data) - senderSize - recipientSize - EnvelopeSaltSize
	fields.Envelope.State = EnvelopeSealed
	fields.Envelope.SenderKey = KeyNumber(senderKey)
	fields.Envelope.RecipientKey = KeyNumber(recipientKey)
	fields.Envelope.SealedSize = uint16(sealedSize)
	plaintextSize := sealedSize - EnvelopeTagSize
	hasValidKeys := senderSize != 0 && recipientSize != 0 && senderKey|recipientKey <= math.MaxUint32
	hasValidSize := plaintextSize > 0 && plaintextSize <= maxPlaintextSize && plaintextSize%referencePadding == 0
	return hasValidKeys && hasValidSize && !fields.Purpose.IsLiquidity() && !fields.hasReturnDigest()
}
