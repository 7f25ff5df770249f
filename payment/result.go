package payment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strconv"
)

// Reason says why an instruction was rejected.
type Reason uint8

// The reasons. A transfer is checked for the first four in this order.
const (
	// ReasonNone means that the instruction took effect.
	ReasonNone Reason = iota
	// ReasonInvalidAmount means that the amount is zero or negative.
	ReasonInvalidAmount
	// ReasonUnknownAccount means that an account does not exist.
	ReasonUnknownAccount
	// ReasonNotAuthorized means that the member does not own the debtor, or the account to read or
	// change, or that it signed a funding or defunding and is not the settlement agent.
	ReasonNotAuthorized
	// ReasonInsufficientFunds means that the amount exceeds the debtor's balance.
	ReasonInsufficientFunds
	// ReasonDuplicateID from a gateway means that the member has used the payment ID or the UETR with other
	// content. The ledger gives it only to a funding or defunding, if another settlement agent has used one,
	// and from version 6 to a payment whose debtor belongs to a former member, which may have used one.
	ReasonDuplicateID
	// ReasonAccountExists means that the account to open exists.
	ReasonAccountExists
	// ReasonAccountLimit means that the member has opened as many accounts as its quota allows.
	ReasonAccountLimit
	// ReasonMalformed means that the instruction cannot be decoded.
	ReasonMalformed
	// ReasonNotPayingSession means that the session that signed a transfer is not its member's paying session.
	ReasonNotPayingSession
	// ReasonFutureDate means that the date is after the current business day.
	ReasonFutureDate
	// ReasonExpiredDate means that the date is before the duplicate window. The instruction moved no
	// money, but the payment may have been made earlier.
	ReasonExpiredDate
	// ReasonAmbiguousAccount means that the IDs of several accounts from version 1 spell the IBAN.
	ReasonAmbiguousAccount
	// ReasonWrongCreditorMember means that the member that the transfer names does not own the creditor.
	ReasonWrongCreditorMember
	// ReasonCreditorMemberRequired means that the transfer names no member, and that the creditor is
	// an account that was opened from version 2 on and whose ID is not an IBAN.
	ReasonCreditorMemberRequired
	// ReasonInvalidIBAN means that the account to open has wrong check digits.
	ReasonInvalidIBAN
	// ReasonBankCodeNotOwned means that the bank code of the account to open is not assigned to the member.
	ReasonBankCodeNotOwned
	// ReasonAccountBlocked means that an account's owner has blocked the debit or credit, or that the
	// creditor belongs to a member that has left the cluster.
	ReasonAccountBlocked
	// ReasonAccountClosed means that an account's owner has closed it.
	ReasonAccountClosed
	// ReasonAccountNotEmpty means that the account to close has a balance.
	ReasonAccountNotEmpty
	// ReasonLiquidityLimit means that the sum of all balances would exceed 63 bits.
	ReasonLiquidityLimit
	// ReasonReturnExceedsOriginal means that the returns of a payment would exceed its amount.
	ReasonReturnExceedsOriginal
	// ReasonUnknownOriginal comes from a gateway, never from the ledger: the member has not received the
	// payment to return.
	ReasonUnknownOriginal
	// ReasonAmbiguousOriginal comes from a gateway: the member has received several payments that match.
	ReasonAmbiguousOriginal
	// ReasonCancelled means that the member cancelled the payment before it executed.
	ReasonCancelled
	// ReasonExpired means that the time of the payment's block is after Transfer.ExpiresAt.
	ReasonExpired
	// ReasonWrongEnvelopeKey means that the recipient's key of the envelope is not one of the creditor's owner.
	ReasonWrongEnvelopeKey
	// ReasonUnreadableEnvelope comes from a gateway: the member has used the payment ID for a payment with the same public
	// fields, whose envelope the gateway cannot open.
	ReasonUnreadableEnvelope
	// ReasonReserved means that the amount is reserved until a Decision gives the payment its final outcome.
	ReasonReserved
	// ReasonRejectedByPayee is the final outcome of VerdictReject.
	ReasonRejectedByPayee
	// ReasonPayeeOffline means that the payment requires acceptance, and that the creditor's member has AcceptanceOffline.
	ReasonPayeeOffline
	// ReasonReservationLimit means that the payer has as many reservations as it may.
	ReasonReservationLimit
	// ReasonInvalidDeadline means that the payment requires acceptance, and expires over MaxAcceptanceTime after its block. From
	// protocol version 6, the ledger adds 10 s for the age of the block's time.
	ReasonInvalidDeadline
	// ReasonNotReserved means that the member has no such reservation, or none any more.
	ReasonNotReserved
	// ReasonUndecided means that the reservation still waits for its payee.
	ReasonUndecided
	// ReasonBankCodeInUse means that a bank code would have both a settlement account and another account.
	ReasonBankCodeInUse
)

// MaxOpenedAccounts is the number of accounts that one member may open in
// addition to its genesis accounts, until a vote changes its quota. It bounds the memory that a member can use.
const MaxOpenedAccounts = 100_000

// MaxParticipantOpenedAccounts replaces MaxOpenedAccounts for a member without a replica.
const MaxParticipantOpenedAccounts = 1000

// The statuses of an ordered instruction.
const (
	StatusSettled  = "settled"
	StatusRejected = "rejected"
	// StatusUnknown is the status of ReasonExpiredDate and ReasonUnreadableEnvelope: the member's statement has the outcome.
	StatusUnknown = "unknown"
	// StatusReserved is the status of ReasonReserved, which is not final.
	StatusReserved = "reserved"
)

var reasonNames = [...]string{
	ReasonNone:                   "",
	ReasonInvalidAmount:          "invalid_amount",
	ReasonUnknownAccount:         "unknown_account",
	ReasonNotAuthorized:          "not_authorized",
	ReasonInsufficientFunds:      "insufficient_funds",
	ReasonDuplicateID:            "duplicate_id",
	ReasonAccountExists:          "account_exists",
	ReasonAccountLimit:           "account_limit",
	ReasonMalformed:              "malformed_instruction",
	ReasonNotPayingSession:       "not_paying_session",
	ReasonFutureDate:             "future_date",
	ReasonExpiredDate:            "expired_date",
	ReasonAmbiguousAccount:       "ambiguous_account",
	ReasonWrongCreditorMember:    "wrong_creditor_member",
	ReasonCreditorMemberRequired: "creditor_member_required",
	ReasonInvalidIBAN:            "invalid_iban",
	ReasonBankCodeNotOwned:       "bank_code_not_owned",
	ReasonAccountBlocked:         "account_blocked",
	ReasonAccountClosed:          "account_closed",
	ReasonAccountNotEmpty:        "account_not_empty",
	ReasonLiquidityLimit:         "liquidity_limit",
	ReasonReturnExceedsOriginal:  "return_exceeds_original",
	ReasonUnknownOriginal:        "unknown_original",
	ReasonAmbiguousOriginal:      "ambiguous_original",
	ReasonCancelled:              "cancelled",
	ReasonExpired:                "expired",
	ReasonWrongEnvelopeKey:       "wrong_envelope_key",
	ReasonUnreadableEnvelope:     "unreadable_envelope",
	ReasonReserved:               "reserved",
	ReasonRejectedByPayee:        "rejected_by_payee",
	ReasonPayeeOffline:           "payee_offline",
	ReasonReservationLimit:       "reservation_limit",
	ReasonInvalidDeadline:        "invalid_deadline",
	ReasonNotReserved:            "not_reserved",
	ReasonUndecided:              "undecided",
	ReasonBankCodeInUse:          "bank_code_in_use",
}

// String returns the name used in files and JSON, which is empty for ReasonNone.
func (reason Reason) String() string {
	if int(reason) >= len(reasonNames) {
		return "reason_" + strconv.Itoa(int(reason))
	}
	return reasonNames[reason]
}

// Status returns StatusSettled, StatusUnknown, StatusReserved or StatusRejected.
func (reason Reason) Status() string {
	switch reason {
	case ReasonNone:
		return StatusSettled
	case ReasonExpiredDate, ReasonUnreadableEnvelope:
		return StatusUnknown
	case ReasonReserved:
		return StatusReserved
	default:
		return StatusRejected
	}
}

// Result is the outcome of one instruction. Fields that do not apply to the instruction are zero.
type Result struct {
	Reason Reason
	// IsUnfenced marks a transfer that a trial cluster executed outside the paying session. From protocol version 4
	// it also marks the refused funding or defunding of a member that is not the settlement agent. Neither is recorded.
	IsUnfenced bool
	// Partition is the business day on which a dated transfer was recorded, or the partition that was
	// read. Partition 0 holds the undated transfers.
	Partition Date
	// Cutoff is the earliest date that a transfer may have. Dated partitions before it are dropped.
	Cutoff Date
	// Today is the current business day. From protocol version 3, a recorded transfer has it in place of a zero Partition.
	Today Date
	// Generation counts the member's successful claims. The latest was signed by PayingKey and executed
	// in block ClaimSequence.
	Generation    uint64
	ClaimSequence uint64
	PayingKey     uint16
	// IsPayingSession means that the latest claim came from the session that signed this instruction.
	IsPayingSession bool
	// CreditorMember owns the creditor of a transfer that has settled or been reserved, or the debtor of a defunding. See Purpose.GetParties.
	CreditorMember int
	// Balance answers a successful read balance instruction, in minor units.
	Balance int64
	// ReservedAmount is the part of Balance that reservations hold.
	ReservedAmount int64
	// AccountStatus accompanies Balance. Both also answer a successful set status instruction.
	AccountStatus AccountStatus
	// PaymentCount counts the records of a partition, or all that a member ever had. See IsRecorded.
	PaymentCount uint64
	// LastSequence is the last block in which a key, or any key of a member, executed a recorded
	// transfer, a successful claim or any instruction of version 1.
	//
	// From version 3 it also links a member's undated transfers. Partition 0 has the last block with one, and the
	// first one of a block has the previous such block. A link to version 2 is only an upper bound.
	LastSequence uint64
	// Version1Sequence is the last block in which a key executed an instruction under version 1.
	Version1Sequence uint64
	// Digest is the SHA-256 hash of the records of a partition. See Record.
	Digest [sha256.Size]byte
	// Repeated accompanies ReasonDuplicateID if another settlement agent has executed the same transfer.
	// See GetFirstOutcome.
	Repeated Execution
	Decided  Decided
	Position MemberPosition
	// Links has an element for each participant that the instruction concerns.
	Links [2]Link
}

// Execution is the position of an instruction, and the time of its block in Unix nanoseconds.
type Execution struct {
	Sequence uint64
	Index    uint32
	Time     int64
}

// GetBusinessDay returns the day on which a transfer was recorded. It is 0 for an undated one before protocol version 3.
func (result *Result) GetBusinessDay() Date { return max(result.Partition, result.Today) }

// IsRecorded reports whether a transfer with this result has used up its ID and UETR, and so belongs
// in its member's index. Any other transfer may be submitted again. PaymentCount and Digest cover the
// recorded transfers from version 2 on.
func (result *Result) IsRecorded() bool { return result.Reason.isFinal() && !result.IsUnfenced }

// IsFinalFor reports whether the result is the outcome of transfer: the transfer is recorded and not reserved, or a
// trial cluster has executed it outside the paying session.
func (result *Result) IsFinalFor(transfer *Fields) bool {
	if !result.IsUnfenced {
		return result.IsRecorded() && result.Reason != ReasonReserved
	}
	isRefusedLiquidity := transfer.Purpose.IsLiquidity() && result.Reason == ReasonNotAuthorized
	return result.Reason.isFinal() && !isRefusedLiquidity && !transfer.IsCancellation
}

// isFinal is false for the reasons that never use up an ID.
func (reason Reason) isFinal() bool {
	switch reason {
	case ReasonMalformed, ReasonDuplicateID, ReasonNotPayingSession, ReasonFutureDate, ReasonExpiredDate,
		ReasonReturnExceedsOriginal, ReasonUnknownOriginal, ReasonAmbiguousOriginal, ReasonWrongEnvelopeKey, ReasonUnreadableEnvelope,
		ReasonNotReserved, ReasonUndecided:
		return false
	default:
		return true
	}
}

// A result is a list of its nonzero fields in the order of AppendResult, each as its tag and a varint, and
// last tagDigest and the digest. A result without such a field is tagEmpty. No result of version 1 begins
// with a tag.
const (
	tagEmpty = 0x80 + iota
	tagReason
	tagCreditorMember
	tagUnfenced
	tagPartition
	tagBalance
	tagCutoff
	tagPayingKey
	tagPayingSession
	tagToday
	tagGeneration
	tagClaimSequence
	tagPaymentCount
	tagLastSequence
	tagVersion1Sequence
	tagAccountStatus
	tagDigest
	tagRepeatedSequence
	tagRepeatedIndex
	tagRepeatedTime
)

// AppendTransferResult is AppendResult for the result of a transfer. It skips the other fields.
func AppendTransferResult(buffer []byte, result *Result) []byte {
	if result.isOrdinarySettlement() {
		date := result.Partition
		return append(buffer, tagCreditorMember, byte(result.CreditorMember), tagPartition, byte(date)|0x80, byte(date>>7)|0x80, byte(date>>14))
	}
	extended := appendField(appendTransferFields(buffer, result), tagToday, uint64(result.Today))
	extended = appendField(extended, tagLastSequence, result.LastSequence)
	return finishResult(result.appendLinks(extended), len(buffer))
}

// isOrdinarySettlement reports whether the result of a transfer has only a CreditorMember of one byte and a Partition of three.
// That is nearly every result, and the general encoder takes four times as long.
func (result *Result) isOrdinarySettlement() bool {
	otherFields := uint64(result.Reason) | uint64(result.Today) | result.LastSequence | uint64(result.Links[0]|result.Links[1])
	return otherFields == 0 && !result.IsUnfenced && !result.Decided.isSet() && uint(result.CreditorMember-1) < 0x7f && result.Partition >= 1<<14
}

func appendTransferFields(buffer []byte, result *Result) []byte {
	buffer = appendField(buffer, tagReason, uint64(result.Reason))
	buffer = appendField(buffer, tagCreditorMember, uint64(result.CreditorMember))
	if result.IsUnfenced {
		buffer = appendField(buffer, tagUnfenced, 1)
	}
	if result.Reason == ReasonDuplicateID {
		buffer = appendField(buffer, tagRepeatedSequence, result.Repeated.Sequence)
		buffer = appendField(buffer, tagRepeatedIndex, uint64(result.Repeated.Index))
		buffer = appendField(buffer, tagRepeatedTime, uint64(result.Repeated.Time))
	}
	if result.Decided.isSet() {
		buffer = result.Decided.appendFields(buffer)
	}
	return appendField(buffer, tagPartition, uint64(result.Partition))
}

// AppendResult appends the encoding of result to buffer.
func AppendResult(buffer []byte, result Result) []byte {
	start := len(buffer)
	buffer = appendTransferFields(buffer, &result)
	buffer = appendField(buffer, tagBalance, uint64(result.Balance))
	buffer = appendField(buffer, tagCutoff, uint64(result.Cutoff))
	buffer = appendField(buffer, tagPayingKey, uint64(result.PayingKey))
	if result.IsPayingSession {
		buffer = appendField(buffer, tagPayingSession, 1)
	}
	buffer = appendField(buffer, tagToday, uint64(result.Today))
	buffer = appendField(buffer, tagGeneration, result.Generation)
	buffer = appendField(buffer, tagClaimSequence, result.ClaimSequence)
	buffer = appendField(buffer, tagPaymentCount, result.PaymentCount)
	buffer = appendField(buffer, tagLastSequence, result.LastSequence)
	buffer = appendField(buffer, tagVersion1Sequence, result.Version1Sequence)
	buffer = appendField(buffer, tagAccountStatus, uint64(result.AccountStatus))
	buffer = result.appendReservationFields(buffer)
	buffer = result.appendLinks(buffer)
	if result.Digest != [sha256.Size]byte{} {
		buffer = append(append(buffer, tagDigest), result.Digest[:]...)
	}
	return finishResult(buffer, start)
}

func finishResult(buffer []byte, start int) []byte {
	if len(buffer) == start {
		return append(buffer, tagEmpty)
	}
	return buffer
}

func appendField(buffer []byte, tag byte, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, tag), value)
}

// DecodeResult decodes the result of one instruction of any protocol version, or returns ErrMalformed.
func DecodeResult(data []byte) (Result, error) {
	if len(data) == 0 || data[0] < tagEmpty {
		return decodeVersion1Result(data)
	}
	var result Result
	for rest := data; len(rest) > 1; {
		if rest[0] == tagDigest {
			copy(result.Digest[:], rest[1:])
			break
		}
		if rest[0] == tagGroup && len(rest) == groupTrailerSize {
			data = data[:len(data)-groupTrailerSize]
			break
		}
		value, size := cutUvarint(rest[1:])
		result.setField(rest[0], value)
		rest = rest[1+size:]
	}
	// An unknown, repeated, truncated or out-of-range field changes the encoding.
	var buffer [64]byte
	if result.Balance < 0 || result.AccountStatus > AccountClosed || int(result.Reason) >= len(reasonNames) || !bytes.Equal(AppendResult(buffer[:0], result), data) {
		return Result{}, ErrMalformed
	}
	return result, nil
}

// PeekCreditorMember returns CreditorMember of a valid result from protocol version 2 on, and whether its Reason is
// ReasonNone. It is several times faster than DecodeResult.
func PeekCreditorMember(data []byte) (member int, isSettled bool) {
	if len(data) > 1 && data[0] == tagCreditorMember {
		value, _ := binary.Uvarint(data[1:])
		return int(value), true
	}
	return 0, len(data) > 0 && data[0] >= tagEmpty && data[0] != tagReason
}

func (result *Result) setField(tag byte, value uint64) {
	switch tag {
	case tagReason:
		result.Reason = Reason(value)
	case tagCreditorMember:
		result.CreditorMember = int(uint16(value))
	case tagUnfenced:
		result.IsUnfenced = true
	case tagPartition:
		result.Partition = Date(value)
	case tagBalance:
		result.Balance = int64(value)
	case tagAccountStatus:
		result.AccountStatus = AccountStatus(value)
	case tagCutoff:
		result.Cutoff = Date(value)
	case tagPayingKey:
		result.PayingKey = uint16(value)
	case tagPayingSession:
		result.IsPayingSession = true
	case tagToday:
		result.Today = Date(value)
	case tagGeneration:
		result.Generation = value
	case tagClaimSequence:
		result.ClaimSequence = value
	case tagPaymentCount:
		result.PaymentCount = value
	case tagLastSequence:
		result.LastSequence = value
	case tagVersion1Sequence:
		result.Version1Sequence = value
	case tagFirstLink, tagSecondLink:
		result.Links[tag-tagFirstLink] = Link(value)
	case tagRepeatedSequence:
		result.Repeated.Sequence = value
	case tagRepeatedIndex:
		result.Repeated.Index = uint32(value)
	case tagRepeatedTime:
		result.Repeated.Time = int64(value)
	default:
		result.setAcceptanceField(tag, value)
	}
}
