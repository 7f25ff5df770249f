package payment

import (
	"encoding/binary"
	"slices"
	"strings"
)

// AccountStatus says which transfers an account accepts.
type AccountStatus uint8

// The statuses. AccountClosed is final, and needs a zero balance.
const (
	AccountOpen AccountStatus = iota
	AccountDebitsBlocked
	AccountCreditsBlocked
	AccountBlocked
	AccountClosed
)

var accountStatusNames = []string{"open", "debits_blocked", "credits_blocked", "blocked", "closed"}

// String returns the name used in files and JSON.
func (status AccountStatus) String() string {
	if status > AccountClosed {
		return "invalid"
	}
	return accountStatusNames[status]
}

// ParseAccountStatus is the inverse of AccountStatus.String. Its error is a *FieldError.
func ParseAccountStatus(name string) (AccountStatus, error) {
	index := slices.Index(accountStatusNames, name)
	if index < 0 {
		return 0, &FieldError{Field: "status", Problem: "is not one of " + strings.Join(accountStatusNames, ", ")}
	}
	return AccountStatus(index), nil
}

// AppendSetStatus appends an instruction that blocks, unblocks or closes one of the signing member's
// accounts. Like a transfer it needs the paying session. A copy that is signed again executes again; see AppendSequencedStatus.
func AppendSetStatus(buffer []byte, accountID string, status AccountStatus) ([]byte, error) {
	if _, err := ParseAccountStatus(status.String()); err != nil {
		return buffer, err
	}
	buffer, err := appendAccountInstruction(buffer, KindSetStatus, accountID)
	if err != nil {
		return buffer, err
	}
	return append(buffer, byte(status)), nil
}

// AppendSequencedStatus is AppendSetStatus for a change that may be sent several times, from protocol version 4 on.
// sequence is the block of an ordered read that precedes the first attempt. The change takes effect only if sequence
// exceeds that of every earlier change of the account. Otherwise the result has the unchanged status.
func AppendSequencedStatus(buffer []byte, accountID string, status AccountStatus, sequence uint64) ([]byte, error) {
	extended, err := AppendSetStatus(binary.LittleEndian.AppendUint64(append(buffer, byte(sequencedStatusTag)), sequence), accountID, status)
	if err != nil {
		return buffer, err
	}
	return extended, nil
}

func (instruction *Instruction) decodeSetStatus(data []byte) (isValid bool) {
	instruction.Account, instruction.Status = data[1:len(data)-1], AccountStatus(data[len(data)-1])
	return instruction.Status <= AccountClosed && accountIDRule.accepts(instruction.Account, false)
}
