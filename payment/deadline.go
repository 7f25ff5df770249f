package payment

import "time"

// Deadline is the latest block time at which a payment may settle, in Unix milliseconds. Zero means no deadline.
type Deadline int64

const (
	deadlineSize = 6
	// maxDeadline is the end of the year 9999, the last that RFC 3339 can write.
	maxDeadline Deadline = 253_402_300_799_999
)

var errInvalidDeadline = &FieldError{Field: "expires_at", Problem: "is not a time in RFC 3339 from 1970 to 9999, such as 2027-01-08T12:00:07Z"}

// NewDeadline rounds instant down to a millisecond.
func NewDeadline(instant time.Time) Deadline { return Deadline(instant.UnixMilli()) }

// ParseDeadline reads a time in RFC 3339, or returns a *FieldError. Empty text is no deadline.
func ParseDeadline(text string) (Deadline, error) {
	if text == "" {
		return 0, nil
	}
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil || !NewDeadline(instant).isInRange() {
		return 0, errInvalidDeadline
	}
	return NewDeadline(instant), nil
}

func (deadline Deadline) isInRange() bool { return deadline > 0 && deadline <= maxDeadline }

// HasPassed reports whether there is a deadline, and instant is after it.
func (deadline Deadline) HasPassed(instant time.Time) bool {
	return deadline != 0 && deadline.isBefore(instant)
}

func (deadline Deadline) isBefore(instant time.Time) bool {
	return time.UnixMilli(int64(deadline)).Before(instant)
}

// String returns the deadline in RFC 3339 and UTC, or empty text for no deadline.
func (deadline Deadline) String() string {
	if deadline == 0 {
		return ""
	}
	return time.UnixMilli(int64(deadline)).UTC().Format(time.RFC3339Nano)
}

func (fields *Fields) cutDeadline(data []byte) (rest []byte, isValid bool) {
	if len(data) < deadlineSize || fields.Purpose != PurposePayment {
		return nil, false
	}
	fields.ExpiresAt = Deadline(loadNumber(data, deadlineSize))
	return data[deadlineSize:], fields.ExpiresAt.isInRange()
}

// KindAnnounceDeadlines exists from CompactVersion.
const KindAnnounceDeadlines Kind = 0x1a

// AppendAnnounceDeadlines appends an instruction without a result, after which the replicas keep block time precise for
// ten minutes. So does every payment with a deadline.
func AppendAnnounceDeadlines(buffer []byte) []byte {
	return append(buffer, byte(KindAnnounceDeadlines))
}

// ExpiryOverhead is the size that AppendExpiry adds to a transfer.
const ExpiryOverhead = 1

// expiryTag precedes a KindTransfer with a deadline.
const expiryTag Kind = 0x19

// AppendExpiry is AppendCancellation whose reason is ReasonExpired, for an encoded transfer with a deadline.
func AppendExpiry(buffer, transfer []byte) []byte {
	return append(append(buffer, byte(expiryTag)), transfer...)
}

func (instruction *Instruction) decodeExpiry(transfer []byte) (isValid bool) {
	if !instruction.decodeTransfer(transfer) || instruction.ExpiresAt == 0 {
		return false
	}
	instruction.IsCancellation = true
	instruction.IsExpiry = true
	return true
}

// GetCancellationReason returns the reason that the ledger records for a decoded cancellation of CancellationVersion.
func (fields *Fields) GetCancellationReason() Reason {
	if fields.IsExpiry {
		return ReasonExpired
	}
	return ReasonCancelled
}
