package ledger

import (
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func decodeInstruction(encoded []byte) *payment.Instruction {
	instruction := new(payment.Instruction)
	return requireValue(instruction, instruction.Decode(encoded))
}

// encodeWithEnvelope returns transfer with an envelope of zeros, which the ledger never opens.
func encodeWithEnvelope(transfer payment.Transfer, recipientKey payment.KeyNumber) []byte {
	header := decodeInstruction(encodePayment(transfer)).AppendEnvelopeHeader(nil, 0, recipientKey, [payment.EnvelopeSaltSize]byte{})
	return append(header, make([]byte, 16+payment.EnvelopeTagSize)...)
}

func TestCompactTransferNeedsVersion5(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2().beginVersion4()
	s, compact := h.openSession(0, 1).claimFence(), decodeInstruction(plainPayment).AppendCompact(nil)
	s.requireReason(compact, payment.ReasonMalformed)
	s.requireReason(decodeInstruction(h.encodeFunding("f", "", 0)).AppendCompact(nil), payment.ReasonMalformed)
	s.requireReason(payment.AppendExpiry(nil, encodePayment(payment.Transfer{ExpiresAt: 1})), payment.ReasonMalformed)
	h.beginVersion5()
	s.requireReason(compact, payment.ReasonNone)
	s.requireReason(plainPayment, payment.ReasonNone)
	require.Equal(t, s.execute(encodeRead(getGeneratedID(0))).Balance, payment.GeneratedBalance-20)
}

func TestCompactFundingRepeatsOneOfTheOldLayout(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2().beginVersion5()
	funding := h.encodeFunding("f", "", 0)
	h.applyMotion("settlement-agent 0")
	h.openSession(0, 1).claimFence().requireReason(funding, payment.ReasonNone)
	settledSequence := h.block.Sequence
	h.applyMotion("settlement-agent 1")
	repeat := h.openSession(2, 1).claimFence().requireReason(decodeInstruction(funding).AppendCompact(nil), payment.ReasonDuplicateID)
	require.Equal(t, repeat.GetFirstOutcome().Sequence, settledSequence)
}

func TestPaymentExpiresInABlockAfterItsDeadline(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2().beginVersion5()
	s, deadline := h.openSession(0, 1).claimFence(), payment.NewDeadline(h.block.Time)
	encoded := encodePayment(payment.Transfer{ExpiresAt: deadline})
	s.requireReason(encoded, payment.ReasonNone)
	h.block.Time = h.block.Time.Add(time.Nanosecond)
	require.Equal(t, new(s.requireReason(encoded, payment.ReasonExpired)).IsRecorded(), true)
	s.requireReason(encodePayment(payment.Transfer{ExpiresAt: deadline, Creditor: "unknown"}), payment.ReasonExpired)
	s.requireReason(encodePayment(payment.Transfer{ExpiresAt: deadline, Date: firstDay + 1}), payment.ReasonFutureDate)
	s.requireReason(encodeCancellation(encoded, 5), payment.ReasonCancelled)
	expiry := payment.AppendExpiry(nil, encodePayment(payment.Transfer{ExpiresAt: deadline + 1000}))
	require.Equal(t, new(s.requireReason(expiry, payment.ReasonExpired)).IsRecorded(), true)
	s.requireReason(payment.AppendExpiry(nil, plainPayment), payment.ReasonMalformed)
	require.Equal(t, s.execute(encodeRead(getGeneratedID(0))).Balance, payment.GeneratedBalance-10)
}

func TestNewFundingOfTheOldLayoutNeedsACleanASCIIIDFromVersion5(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2().beginVersion4()
	h.applyMotion("settlement-agent 0")
	agent, saved, accented := h.openSession(0, 1).claimFence(), h.encodeFunding("saved ", "", 0), h.encodeFunding("é", "", 0)
	agent.requireReason(saved, payment.ReasonNone)
	h.beginVersion5()
	agent.requireReason(h.encodeFunding("new ", "", 0), payment.ReasonMalformed)
	agent.requireReason(accented, payment.ReasonMalformed)
	agent.requireReason(decodeInstruction(accented).AppendCompact(nil), payment.ReasonNone)
	h.openSession(2, 1).claimFence().requireReason(saved, payment.ReasonDuplicateID)
}

func TestPreciseTimeIsNeededOnlyAfterARecentDeadline(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true}).beginVersion2().beginVersion5()
	for _, step := range []struct {
		delay       time.Duration
		instruction []byte
		expected    bool
	}{
		{0, plainPayment, false},
		{0, payment.AppendAnnounceDeadlines(nil), true},
		{preciseTimeDuration, plainPayment, true},
		{0, encodePayment(payment.Transfer{ExpiresAt: 1}), true},
		{preciseTimeDuration, plainPayment, true},
		{time.Second, plainPayment, false},
	} {
		h.block.Sequence++
		h.block.Time = h.block.Time.Add(step.delay)
		h.ledger.Execute(&application.Request{Context: h.block, Session: 1, Instructions: [][]byte{step.instruction}}, new(resultList))
		require.Equal(t, h.ledger.NeedsPreciseTime(), step.expected)
	}
	require.Equal(t, h.ledger.CountDeadlines(), 1)
}
