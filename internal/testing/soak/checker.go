package soak

import (
	"hash/maphash"
	"math/bits"
	"sync"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// batchState is all that the checker keeps of one batch. The sums add one hashOutcome for each payment.
type batchState struct {
	executedMask          [(batchSize + 63) / 64]uint64
	historySum, answerSum uint64
	date                  payment.Date
	// isAnswered is false until a gateway has given every payment a position.
	isAnswered bool
}

// CheckCounts are numbers of payments.
type CheckCounts struct {
	// Executed payments were read from history. Matched ones also had an equal answer from a gateway.
	Executed int `json:"executed"`
	Matched  int `json:"matched"`
	// The others count the outcomes of retries.
	Repeated    int `json:"retried_repeated"`
	DuplicateID int `json:"retried_duplicate_id"`
	Expired     int `json:"retried_expired_date"`
}

// streamChecker compares the cluster's history with a sequential ledger and with the gateways' answers.
type streamChecker struct {
	// ledger and instruction belong to the caller of addEntry.
	ledger      *checker.StreamLedger
	instruction payment.Instruction
	keyrings    [memberCount]payment.Opener

	mutex      sync.Mutex
	batches    [memberCount][]batchState
	counts     CheckCounts
	violations checker.Violations
}

var outcomeSeed = maphash.MakeSeed()

func hashOutcome(instruction []byte, sequence uint64, index int, reason payment.Reason) uint64 {
	return maphash.Comparable(outcomeSeed, [...]uint64{maphash.Bytes(outcomeSeed, instruction), sequence, uint64(index), uint64(reason)})
}

func sumOutcomes(transfers []payment.Transfer, outcomes []paymentclient.Outcome) (sum uint64, expiredCount int) {
	var instruction []byte
	for index, outcome := range outcomes {
		instruction, _ = payment.AppendTransfer(instruction[:0], transfers[index]) // The gateway has validated it.
		sum += hashOutcome(instruction, outcome.Sequence, outcome.Index, outcome.Reason)
		if outcome.Reason == payment.ReasonExpiredDate {
			expiredCount++
		}
	}
	return sum, expiredCount
}

// addBatch registers the next batch of member, before it is sent.
func (c *streamChecker) addBatch(member int, date payment.Date) batchID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches[member] = append(c.batches[member], batchState{date: date})
	return batchID{member, len(c.batches[member]) - 1}
}

func (c *streamChecker) getBatch(batch batchID) batchState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.batches[batch.member][batch.number]
}

// addEntry checks the next instruction of the history.
func (c *streamChecker) addEntry(entry *client.Entry) {
	result, err := payment.DecodeResult(entry.Result)
	if c.instruction.Decode(entry.Instruction) == nil && (c.instruction.Kind != payment.KindTransfer || result.Reason == payment.ReasonNotPayingSession) {
		return
	}
	expected := c.ledger.ExecuteTransfer(entry.Member, entry.Sequence, entry.Time, entry.Instruction)
	batch, offset, isValid := decodePaymentID(c.instruction.ID)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil || result.Reason != expected {
		c.violations.Add(checker.WrongOutcome, "block %d, index %d has reason %q, expected %q", entry.Sequence, entry.Index, result.Reason, expected)
	}
	if !isValid || batch.member != entry.Member || batch.number >= len(c.batches[batch.member]) {
		c.violations.Add(checker.Unrequested, "block %d has payment %s, which was never sent", entry.Sequence, c.instruction.ID)
		return
	}
	if expected == payment.ReasonExpiredDate {
		return
	}
	state, bit := &c.batches[batch.member][batch.number], uint64(1)<<(offset%64)
	if state.executedMask[offset/64]&bit != 0 {
		c.violations.Add(checker.Duplicated, "payment %s executed again in block %d", c.instruction.ID, entry.Sequence)
		return
	}
	state.executedMask[offset/64] |= bit
	// A gateway signs another layout, with an envelope.
	if c.instruction.Envelope.State != payment.EnvelopeAbsent {
		_ = c.keyrings[entry.Member].OpenEnvelope(entry.Instruction, &c.instruction) // An envelope that stays sealed changes the hash.
	}
	content, _ := payment.AppendTransfer(nil, c.instruction.CopyTransfer()) // A decoded transfer is valid.
	state.historySum += hashOutcome(content, entry.Sequence, int(entry.Index), result.Reason)
	c.counts.Executed++
}

// addAnswer records the first answer to a batch. The ledger's cutoff is at most maxCutoff.
func (c *streamChecker) addAnswer(batch batchID, transfers []payment.Transfer, outcomes []paymentclient.Outcome, maxCutoff payment.Date) {
	sum, expiredCount := sumOutcomes(transfers, outcomes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.batches[batch.member][batch.number]
	state.answerSum, state.isAnswered = sum, expiredCount == 0
	c.checkExpiry(batch, expiredCount, maxCutoff)
}

func (c *streamChecker) checkExpiry(batch batchID, expiredCount int, maxCutoff payment.Date) {
	if date := c.batches[batch.member][batch.number].date; expiredCount > 0 && date >= maxCutoff {
		c.violations.Add(checker.WrongOutcome, "batch %+v of %s is expired_date, but the cutoff is at most %s", batch, date, maxCutoff)
	}
}

// addRetry checks a later answer to an answered batch, whose content differs if isAltered.
func (c *streamChecker) addRetry(batch batchID, transfers []payment.Transfer, outcomes []paymentclient.Outcome, maxCutoff payment.Date, isAltered bool) {
	sum, expiredCount := sumOutcomes(transfers, outcomes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkExpiry(batch, expiredCount, maxCutoff)
	for _, outcome := range outcomes {
		switch {
		case outcome.Reason == payment.ReasonExpiredDate:
			c.counts.Expired++
		case isAltered && outcome.Reason == payment.ReasonDuplicateID:
			c.counts.DuplicateID++
		case !isAltered && outcome.Repeated && (expiredCount > 0 || sum == c.batches[batch.member][batch.number].answerSum):
			c.counts.Repeated++
		default:
			c.violations.Add(checker.WrongOutcome, "a retry of batch %+v (altered: %t) contradicts the first answer: %+v", batch, isAltered, outcome)
		}
	}
}

// compareAnswers ends the check, once the history has been read past every answer.
func (c *streamChecker) compareAnswers() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for member, states := range c.batches {
		for number, state := range states {
			executedCount := 0
			for _, word := range state.executedMask {
				executedCount += bits.OnesCount64(word)
			}
			switch batch := (batchID{member, number}); {
			case !state.isAnswered:
			case executedCount < batchSize:
				c.violations.Add(checker.Lost, "the history has %d payments of the answered batch %+v, expected %d", executedCount, batch, batchSize)
			case state.historySum != state.answerSum:
				c.violations.Add(checker.WrongOutcome, "the answer to batch %+v differs from the history in content, position or reason", batch)
			default:
				c.counts.Matched += batchSize
			}
		}
	}
}
