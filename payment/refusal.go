package payment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

// SubjectKind is the name space of a Subject.
type SubjectKind uint8

// The kinds of Subject. Refusal records store these values.
const (
	SubjectPaymentID SubjectKind = iota
	// SubjectUETR is a UETR in lower case.
	SubjectUETR
	// SubjectAccount is a result of NormalizeAccountID.
	SubjectAccount
)

// Subject is what a request is about: a payment, by one of its unique identifiers, or an account.
type Subject struct {
	Kind SubjectKind
	Text string
}

func (subject Subject) validate() error {
	switch subject.Kind {
	case SubjectPaymentID:
		return ValidatePaymentID(subject.Text)
	case SubjectUETR:
		if subject.Text == "" {
			return &FieldError{Field: "uetr", Problem: "is empty"}
		}
		return ValidateUETR(subject.Text)
	case SubjectAccount:
		return ValidateAccountID(subject.Text)
	}
	return &FieldError{Field: "subject", Problem: "is not a payment ID, a UETR or an account"}
}

// RequestDigest identifies the content of a refused request. The gateway computes it.
type RequestDigest [16]byte

// Refusal records that requests about Subject from before its block must not execute. It uses up no
// identifier, so a later request can. The ledger counts and hashes it like a transfer. See Record.
type Refusal struct {
	Subject Subject
	// Reason is why a payment was refused. It is ReasonNone for a lookup that found nothing, and for a status change.
	Reason Reason
	// Digest is stored only with a Reason.
	Digest RequestDigest
	// Date is checked like a transfer's. With one the record expires with the duplicate window, and without one never.
	Date Date
}

// The fields of a refusal are the subject's kind (1 byte), the date (2 bytes), the reason (1 byte), the digest
// unless the reason is ReasonNone, and the subject's text.
const refusalFixedSize = 4

// Before CancellationVersion, a refusal is a transfer of 0 from and to version4RefusalAccount, which the ledger
// records with ReasonInvalidAmount. Its reference is the fields before the text in hexadecimal, a space and the text.
const (
	version4RefusalAccount = "-"
	// version4RefusalIDPrefix precedes a hash of the text. ValidateNewPaymentID refuses its leading space.
	version4RefusalIDPrefix = " refusal "
	version4RefusalHashSize = 8
)

// AppendRefusal validates refusal and appends its instruction, which needs the paying session. The cluster must
// have reached protocolVersion. The ledger has stored the refusal if the result satisfies IsRecorded.
func AppendRefusal(buffer []byte, refusal Refusal, protocolVersion uint8) ([]byte, error) {
	if err := refusal.Subject.validate(); err != nil {
		return buffer, err
	}
	if protocolVersion < CancellationVersion {
		return AppendTransfer(buffer, refusal.newVersion4Transfer())
	}
	buffer = refusal.appendHeader(append(buffer, byte(KindRefusal)))
	return append(buffer, refusal.Subject.Text...), nil
}

// appendHeader appends the fields that precede the subject's text.
func (refusal *Refusal) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, byte(refusal.Subject.Kind))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(refusal.Date))
	buffer = append(buffer, byte(refusal.Reason))
	if refusal.Reason == ReasonNone {
		return buffer
	}
	return append(buffer, refusal.Digest[:]...)
}

func (refusal *Refusal) newVersion4Transfer() Transfer {
	textHash := sha256.Sum256([]byte(refusal.Subject.Text))
	return Transfer{
		ID:        version4RefusalIDPrefix + hex.EncodeToString(textHash[:version4RefusalHashSize]),
		Debtor:    version4RefusalAccount,
		Creditor:  version4RefusalAccount,
		Date:      refusal.Date,
		Reference: hex.EncodeToString(refusal.appendHeader(nil)) + " " + refusal.Subject.Text,
	}
}

// parseRefusal decodes the fields of a refusal.
func parseRefusal(data []byte) (refusal Refusal, isValid bool) {
	if len(data) < refusalFixedSize {
		return Refusal{}, false
	}
	refusal.Subject.Kind = SubjectKind(data[0])
	refusal.Date = Date(binary.LittleEndian.Uint16(data[1:]))
	refusal.Reason = Reason(data[3])
	data = data[refusalFixedSize:]
	if refusal.Reason != ReasonNone {
		digestSize := copy(refusal.Digest[:], data)
		data = data[digestSize:]
	}
	refusal.Subject.Text = string(data)
	return refusal, refusal.Subject.validate() == nil
}

func (fields *Fields) decodeRefusal(data []byte) bool {
	refusal, isValid := parseRefusal(data)
	fields.Date = refusal.Date
	fields.refusal = &refusal
	return isValid
}

// interpretVersion4Refusal replaces the transfer that was decoded from data, if AppendRefusal has produced data.
func (fields *Fields) interpretVersion4Refusal(data []byte) {
	if !bytes.HasPrefix(fields.ID, []byte(version4RefusalIDPrefix)) {
		return
	}
	encodedHeader, text, _ := bytes.Cut(fields.Reference, []byte(" "))
	header, err := hex.AppendDecode(nil, encodedHeader)
	refusal, isValid := parseRefusal(append(header, text...))
	if err != nil || !isValid {
		return
	}
	canonical, err := AppendTransfer(nil, refusal.newVersion4Transfer())
	if err == nil && bytes.Equal(canonical, data) {
		*fields = Fields{Kind: KindRefusal, Version: fields.Version, Date: refusal.Date, refusal: &refusal}
	}
}

// CopyRefusal returns the fields of an instruction of KindRefusal.
func (fields *Fields) CopyRefusal() Refusal { return *fields.refusal }
