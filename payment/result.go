package payment

import (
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
	// ReasonNotAuthorized means that the member does not own the debtor, or the account to read.
	ReasonNotAuthorized
	// ReasonInsufficientFunds means that the amount exceeds the debtor's balance.
	ReasonInsufficientFunds
	// ReasonDuplicateID comes from a gateway, never from the ledger: the member
	// has used the payment ID with other content.
	ReasonDuplicateID
	// ReasonAccountExists means that the account to open exists.
	ReasonAccountExists
	// ReasonAccountLimit means that the member has opened MaxOpenedAccounts accounts.
	ReasonAccountLimit
	// ReasonMalformed means that the instruction cannot be decoded.
	ReasonMalformed
)

// MaxOpenedAccounts is the number of accounts that one member may open in
// addition to its genesis accounts. It bounds the memory that a member can use.
const MaxOpenedAccounts = 100_000

// The statuses of an ordered instruction.
const (
	StatusSettled  = "settled"
	StatusRejected = "rejected"
)

var reasonNames = [...]string{
	ReasonNone:              "",
	ReasonInvalidAmount:     "invalid_amount",
	ReasonUnknownAccount:    "unknown_account",
	ReasonNotAuthorized:     "not_authorized",
	ReasonInsufficientFunds: "insufficient_funds",
	ReasonDuplicateID:       "duplicate_id",
	ReasonAccountExists:     "account_exists",
	ReasonAccountLimit:      "account_limit",
	ReasonMalformed:         "malformed_instruction",
}

// String returns the name used in files and JSON, which is empty for ReasonNone.
func (reason Reason) String() string {
	if int(reason) >= len(reasonNames) {
		return "reason_" + strconv.Itoa(int(reason))
	}
	return reasonNames[reason]
}

// Status returns StatusSettled for ReasonNone and StatusRejected otherwise.
func (reason Reason) Status() string {
	if reason == ReasonNone {
		return StatusSettled
	}
	return StatusRejected
}

// Result is the outcome of one instruction. Its encoding is the reason (1 byte),
// followed by whichever of CreditorMember (2 bytes) and Balance (8 bytes) is not
// zero, little-endian.
type Result struct {
	Reason Reason
	// CreditorMember owns the creditor of a settled transfer.
	CreditorMember int
	// Balance answers a successful read balance instruction, in minor units.
	Balance int64
}

// AppendResult appends the encoding of result to buffer.
func AppendResult(buffer []byte, result Result) []byte {
	buffer = append(buffer, byte(result.Reason))
	switch {
	case result.CreditorMember != 0:
		return binary.LittleEndian.AppendUint16(buffer, uint16(result.CreditorMember))
	case result.Balance != 0:
		return binary.LittleEndian.AppendUint64(buffer, uint64(result.Balance))
	}
	return buffer
}

// DecodeResult decodes the result of one instruction, or returns ErrMalformed.
func DecodeResult(data []byte) (Result, error) {
	var result Result
	switch len(data) {
	case 1:
		if int(data[0]) < len(reasonNames) {
			return Result{Reason: Reason(data[0])}, nil
		}
	case 3:
		result.CreditorMember = int(binary.LittleEndian.Uint16(data[1:]))
	case 9:
		result.Balance = int64(binary.LittleEndian.Uint64(data[1:]))
	}
	if result.CreditorMember == 0 && result.Balance <= 0 || Reason(data[0]) != ReasonNone {
		return Result{}, ErrMalformed
	}
	return result, nil
}
