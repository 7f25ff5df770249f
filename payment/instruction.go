// Package payment encodes the instructions and results of the payment ledger.
//
// The first byte of an instruction selects its layout. Fixed-size integers are little-endian.
//
//	transfer        0x80 plus flags, amount (varint), ID, debtor, creditor, the optional
//	                fields that the flags name, reference
//	compact transfer 0x60 plus flags, further flags if any, amount (varint), ID, packed debtor and creditor,
//	                the optional fields, deadline (6 bytes) if any, reference and details or an envelope
//	open account    kind, account ID
//	read balance    kind, account ID
//	claim           kind, generation (8 bytes), announcement
//	read payer      kind
//	read key        kind, client key (2 bytes)
//	read partition  kind, date (2 bytes)
//	set status      kind, account ID, status (1 byte)
//	read, query day kind, date (2 bytes)
//	find day        kind, sequence (8 bytes)
//	read predecessor kind, member (2 bytes)
//	read checkpoint kind
//	commit checkpoint kind, previous hash, next hash (32 bytes each)
//	read version    kind
//	sequenced status kind, sequence (8 bytes), set status
//	other transfer  0x40 plus purpose, the original of a return, transfer
//	cancellation    kind, transfer of any purpose
//	refusal         kind, the fields of a Refusal
//	find liquidity  kind, funding or defunding
//	query liquidity kind, sequence (8 bytes)
//	hand over key   kind, the fields of a KeyHandover
//	announce deadlines kind
//	expiry          25, transfer with a deadline
//	set acceptance  kind, mode (1 byte)
//	decision        kind, sequence and index (varints), verdict (1 byte), a rejection's code (4 bytes), transfer
//	record outcome  kind, sequence and index (varints)
//	read position   kind
//	set settlement account kind, size of the bank code (1 byte), bank code, account ID
//
// docs/internals/ledger.md has every layout, including those of protocol version 1.
package payment

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// Kind is the type of an instruction.
type Kind uint8

// The kinds of instruction. Those from KindClaim on exist from protocol version 2.
const (
	KindTransfer Kind = iota + 1
	KindOpenAccount
	KindReadBalance
	KindClaim
	KindReadPayer
	KindReadKey
	KindReadPartition
	KindSetStatus
	KindReadDay
	KindQueryDay
	KindFindDay
	// KindReadPredecessor and the following kinds exist from protocol version 3.
	KindReadPredecessor
	KindReadCheckpoint
	KindCommitCheckpoint
	// KindReadVersion and the following kinds exist from protocol version 4.
	KindReadVersion
	// sequencedStatusTag precedes the sequence of a KindSetStatus.
	sequencedStatusTag
	// cancellationTag precedes a KindTransfer. It and the following kinds exist from protocol version 5.
	cancellationTag
	KindRefusal
	KindFindLiquidity
	KindQueryLiquidity
)

// IsRecordable reports whether an instruction of this kind is a Record if its result satisfies IsRecorded.
func (kind Kind) IsRecordable() bool {
	return kind == KindTransfer || kind == KindRefusal || kind == KindRecordOutcome
}

// ErrMalformed means that bytes are not a valid instruction or result.
var ErrMalformed = errors.New("malformed payment instruction or result")

// AppendOpenAccount appends an instruction that opens an account with a zero balance, owned by
// the member that signs it. The account's ID is NormalizeAccountID(accountID).
func AppendOpenAccount(buffer []byte, accountID string) ([]byte, error) {
	return appendAccountInstruction(buffer, KindOpenAccount, accountID)
}

// AppendReadBalance appends an instruction that reads the balance of one of the
// signing member's accounts. It is ordered like a payment, so it is linearizable.
func AppendReadBalance(buffer []byte, accountID string) ([]byte, error) {
	return appendAccountInstruction(buffer, KindReadBalance, accountID)
}

// appendAccountInstruction keeps a spelling that can be the ID of an account from version 1.
func appendAccountInstruction(buffer []byte, kind Kind, accountID string) ([]byte, error) {
	if ValidateAccountID(accountID) != nil {
		accountID = NormalizeAccountID(accountID)
	}
	if err := ValidateAccountID(accountID); err != nil {
		return buffer, err
	}
	return append(append(buffer, byte(kind)), accountID...), nil
}

// MaxAnnouncementSize bounds the announcement of a claim, in bytes.
const MaxAnnouncementSize = 512

// AppendClaim appends an instruction that makes the signing session its member's paying session, if
// generation is the current Result.Generation. From then on, transfers of the previous one get
// ReasonNotPayingSession, whatever its key. The session must learn the member's earlier payments before
// it signs a transfer. The result is that of AppendReadPayer directly before the claim, with
// ReasonNotPayingSession if generation differs. The ledger ignores announcement, in which the claimant
// tells the member's other gateways how to reach it.
func AppendClaim(buffer []byte, generation uint64, announcement []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(append(buffer, byte(KindClaim)), generation), announcement...)
}

// AppendReadPayer appends an instruction that reads the signing member's Result.Generation, PayingKey,
// IsPayingSession, ClaimSequence, PaymentCount, LastSequence, Today and Cutoff. While a reservation retains a partition of
// the member from before the ledger's cutoff, Cutoff is the day of that partition, and Partition is the ledger's cutoff.
func AppendReadPayer(buffer []byte) []byte { return append(buffer, byte(KindReadPayer)) }

// AppendReadKey appends an instruction that reads Result.LastSequence of one of the signing
// member's client keys.
func AppendReadKey(buffer []byte, key uint16) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, byte(KindReadKey)), key)
}

// AppendReadPartition appends an instruction that reads Result.Partition, PaymentCount and Digest of
// the signing member's first partition that is not before first. PaymentCount is 0 if there is none.
func AppendReadPartition(buffer []byte, first Date) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, byte(KindReadPartition)), uint16(first))
}

// AppendReadPredecessor appends an instruction that reads, as Result.CreditorMember, the lowest former member
// from first on whose accounts the signing member owns. Its reason is ReasonUnknownAccount if there is none.
func AppendReadPredecessor(buffer []byte, first uint16) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, byte(KindReadPredecessor)), first)
}

// AppendReadVersion appends an instruction that reads the protocol version as Result.Generation. Before version 4 its
// reason is ReasonMalformed.
func AppendReadVersion(buffer []byte) []byte { return append(buffer, byte(KindReadVersion)) }

// AppendFindLiquidity appends an instruction that reads the outcome of an encoded funding or defunding that
// another member executed as the settlement agent. See Result.GetFirstOutcome. The reason is ReasonExpiredDate if
// the ledger may have dropped that outcome, and ReasonNone if there is none.
func AppendFindLiquidity(buffer, transfer []byte) []byte {
	return append(append(buffer, byte(KindFindLiquidity)), transfer...)
}

// Instruction is a decoded instruction. Its slices point into the encoded bytes or into the
// Instruction itself, so they are valid until the next Decode, also in a copy.
type Instruction struct {
	Fields
	// MayOmitID lets Decode leave ID empty where it need not unpack the ID to validate the transfer.
	MayOmitID bool
	// PlaintextBuffer is memory that an Opener reuses.
	PlaintextBuffer []byte
	// buffers hold the ID, debtor, creditor and secondary IDs of a transfer.
	buffers [3 + len(secondaryFields)]identifierBuffer
}

// Fields are the values of an Instruction.
type Fields struct {
	Kind Kind
	// Version is the protocol version that introduced the layout.
	Version uint8
	// Key is the argument of KindReadKey.
	Key uint16
	// Member is the argument of KindReadPredecessor.
	Member uint16
	// Date is the date of a transfer or refusal, or the argument of KindReadPartition, KindReadDay or KindQueryDay.
	Date Date
	// Purpose is that of a transfer.
	Purpose Purpose
	// Status is the argument of KindSetStatus.
	Status AccountStatus
	// HasCreditorMember is set in a transfer that names CreditorMember.
	HasCreditorMember bool
	// IsCancellation marks the cancellation of the transfer that the other fields describe.
	IsCancellation bool
	// RequiresAcceptance is that of a transfer.
	RequiresAcceptance bool
	// hidesDebtor and hidesCreditor are set by HideAccounts.
	hidesDebtor, hidesCreditor bool
	// IsExpiry marks a cancellation of AppendExpiry.
	IsExpiry bool
	// Account is the debtor of a transfer, or the account to open or read.
	Account []byte

	// These fields are set only in a transfer. From version 2, its accounts are normalized.
	Creditor       []byte
	ID             []byte
	Reference      []byte
	Amount         int64
	CreditorMember int
	// DebtorSpelling is the debtor as the member wrote it, if that differs from Account. It selects
	// among accounts of one member that were opened under version 1 with spellings of one IBAN.
	DebtorSpelling []byte
	UETR           []byte
	EndToEndID     []byte
	InstructionID  []byte
	TransactionID  []byte
	ExpiresAt      Deadline
	// Unless Envelope.State is EnvelopeAbsent, Reference, details and the InstructionID of a return are empty.
	Envelope Envelope
	// details is a result of Details.appendEncoding.
	details []byte
	// OriginalAmount and original are set in a return. See CopyOriginal.
	OriginalAmount int64
	original       []byte

	// refusal is set in KindRefusal. See CopyRefusal.
	refusal *Refusal

	// Sequence is the argument of KindFindDay, of KindQueryLiquidity, or of a KindSetStatus whose Version is 4.
	Sequence uint64

	// Generation and Announcement are the arguments of KindClaim.
	Generation   uint64
	Announcement []byte
}

// Decode replaces instruction with the one in data, as the ledger executes it. It allocates only for a refusal.
// If data is invalid, it returns ErrMalformed and Kind is zero.
func (instruction *Instruction) Decode(data []byte) error {
	instruction.Fields = Fields{}
	if len(data) == 0 {
		return ErrMalformed
	}
	kind, version, isValid := Kind(data[0]), uint8(2), false
	switch {
	case kind >= compactTag:
		kind, isValid = KindTransfer, instruction.decodeTransfer(data)
	case isPurposeTag(data[0]):
		kind, isValid = KindTransfer, instruction.decodeWithPurpose(data)
	case kind == KindTransfer:
		version, isValid = 1, instruction.decodeVersion1Transfer(data)
	case kind == KindOpenAccount || kind == KindReadBalance:
		instruction.Account = data[1:]
		version, isValid = 1, accountIDRule.accepts(instruction.Account, false)
	case kind == KindClaim && len(data) >= 9:
		instruction.Generation, instruction.Announcement = binary.LittleEndian.Uint64(data[1:]), data[9:]
		isValid = len(instruction.Announcement) <= MaxAnnouncementSize
	case kind == KindReadPayer:
		isValid = len(data) == 1
	case kind == KindReadKey && len(data) == 3:
		instruction.Key, isValid = binary.LittleEndian.Uint16(data[1:]), true
	case kind == KindReadPredecessor && len(data) == 3:
		instruction.Member, version, isValid = binary.LittleEndian.Uint16(data[1:]), 3, true
	case kind == KindReadCheckpoint && len(data) == 1, kind == KindCommitCheckpoint && len(data) == 1+2*sha256.Size:
		version, isValid = 3, true
	case kind == KindSetStatus && len(data) > 2:
		isValid = instruction.decodeSetStatus(data)
	case kind == sequencedStatusTag && len(data) > 11 && Kind(data[9]) == KindSetStatus:
		instruction.Sequence, kind, version, isValid = binary.LittleEndian.Uint64(data[1:]), KindSetStatus, 4, instruction.decodeSetStatus(data[9:])
	case kind == KindReadVersion && len(data) == 1:
		version, isValid = 4, true
	case kind == cancellationTag:
		kind, version, isValid = KindTransfer, CancellationVersion, instruction.decodeAnyPurpose(data[1:])
		instruction.IsCancellation = isValid
	case kind == KindAnnounceDeadlines && len(data) == 1:
		version, isValid = CompactVersion, true
	case kind == expiryTag:
		kind, isValid = KindTransfer, instruction.decodeExpiry(data[1:])
	case kind == KindRefusal:
		version, isValid = CancellationVersion, instruction.decodeRefusal(data[1:])
	case kind == KindFindLiquidity:
		version, isValid = CancellationVersion, instruction.decodeAnyPurpose(data[1:]) && instruction.Purpose.IsLiquidity()
	case kind == KindQueryLiquidity && len(data) == 9:
		instruction.Sequence, version, isValid = binary.LittleEndian.Uint64(data[1:]), CancellationVersion, true
	case kind >= KindHandOverKey && kind <= KindQueryBankCodes:
		version, isValid = CompactVersion, isValidEnvelopeInstruction(data)
	case kind >= KindSetAcceptance && kind <= KindSequencedSetting:
		version, isValid = AcceptanceVersion, isValidAcceptanceInstruction(data)
	case kind == KindFindDay && len(data) == 9:
		instruction.Sequence, isValid = binary.LittleEndian.Uint64(data[1:]), true
	case (kind == KindReadPartition || kind == KindReadDay || kind == KindQueryDay) && len(data) == 3:
		instruction.Date, isValid = Date(binary.LittleEndian.Uint16(data[1:])), true
	}
	if !isValid {
		return ErrMalformed
	}
	instruction.Kind = kind
	instruction.Version = max(instruction.Version, version)
	return nil
}

// Interpret is Decode for every reader but the ledger. It also recognizes the transfers that stand for a
// cancellation or a refusal before CancellationVersion.
func (instruction *Instruction) Interpret(data []byte) error {
	err := instruction.Decode(data)
	switch {
	case instruction.Kind != KindTransfer || instruction.Amount > 0:
	case instruction.Amount == 0:
		instruction.interpretVersion4Refusal(data)
	default:
		instruction.interpretVersion4Cancellation()
	}
	return err
}
