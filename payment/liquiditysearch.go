package payment

import (
	"crypto/sha256"
	"strconv"
	"strings"
)

// LiquiditySearchVersion is the protocol version from which the ledger reads a result of NewLiquiditySearch.
const LiquiditySearchVersion = 6

const liquiditySearchPrefix = "searched-"

// NewLiquiditySearch returns the record by which a settlement agent states that no other agent has used an identifier of its funding
// or defunding with paymentID, within the duplicate window and up to block lastSequence. It must directly precede that transfer in one request.
// A caller of a gateway can cause a refusal with its subject, but cannot choose a digest.
func NewLiquiditySearch(paymentID string, lastSequence uint64) Refusal {
	subject := Subject{Kind: SubjectPaymentID, Text: liquiditySearchPrefix + strconv.FormatUint(lastSequence, 10)}
	digest := sha256.Sum256([]byte(subject.Text + " " + paymentID))
	return Refusal{Subject: subject, Reason: ReasonDuplicateID, Digest: RequestDigest(digest[:]), Date: CurrentDay}
}

// ParseLiquiditySearch is the inverse of NewLiquiditySearch for paymentID, and ignores the date.
func ParseLiquiditySearch(refusal Refusal, paymentID string) (lastSequence uint64, isValid bool) {
	lastSequence, err := strconv.ParseUint(strings.TrimPrefix(refusal.Subject.Text, liquiditySearchPrefix), 10, 64)
	refusal.Date = CurrentDay
	return lastSequence, err == nil && refusal == NewLiquiditySearch(paymentID, lastSequence)
}
