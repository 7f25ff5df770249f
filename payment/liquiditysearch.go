package payment

import (
	"crypto/sha256"
	"strconv"
	"strings"
)

// LiquiditySearchVersion is the protocol version from which the ledger reads a result of LiquiditySearch.NewRefusal.
const LiquiditySearchVersion = 6

const (
	liquiditySearchPrefix = "searched-"
	undatedSearchSuffix   = "-all"
)

// LiquiditySearch is the part of history in which a settlement agent has searched the fundings and defundings of other agents.
// The zero value covers none.
type LiquiditySearch struct {
	// LastSequence is the last searched block. The search covers the duplicate window up to there.
	LastSequence uint64
	// CoversUndated means that it also covers the undated transfers from before the window.
	CoversUndated bool
}

// NewRefusal returns the record by which the agent states that the search has found no identifier of its funding or defunding with
// paymentID. It must directly precede that transfer in one request. A caller of a gateway can cause a refusal with its subject, but
// cannot choose a digest.
func (search LiquiditySearch) NewRefusal(paymentID string) Refusal {
	subject := Subject{Kind: SubjectPaymentID, Text: liquiditySearchPrefix + strconv.FormatUint(search.LastSequence, 10)}
	if search.CoversUndated {
		subject.Text += undatedSearchSuffix
	}
	digest := sha256.Sum256([]byte(subject.Text + " " + paymentID))
	return Refusal{Subject: subject, Reason: ReasonDuplicateID, Digest: RequestDigest(digest[:]), Date: CurrentDay}
}

// ParseLiquiditySearch is the inverse of LiquiditySearch.NewRefusal for paymentID, and ignores the date.
func ParseLiquiditySearch(refusal Refusal, paymentID string) (_ LiquiditySearch, isValid bool) {
	number, coversUndated := strings.CutSuffix(strings.TrimPrefix(refusal.Subject.Text, liquiditySearchPrefix), undatedSearchSuffix)
	lastSequence, err := strconv.ParseUint(number, 10, 64)
	search := LiquiditySearch{LastSequence: lastSequence, CoversUndated: coversUndated}
	refusal.Date = CurrentDay
	return search, err == nil && refusal == search.NewRefusal(paymentID)
}
