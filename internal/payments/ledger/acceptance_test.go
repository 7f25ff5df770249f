package ledger

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// acceptanceHarness has a payer, member 0, and a payee with the manual mode, member 1.
type acceptanceHarness struct {
	*harness
	payer, payee testSession
}

func newAcceptanceHarness(t *testing.T, rules Rules) *acceptanceHarness {
	h := newHarness(t, rules).beginVersion2().beginVersion5()
	payee := h.openSession(2, 1).claimFence()
	payee.requireReason(payment.AppendSetAcceptance(nil, payment.AcceptanceManual), payment.ReasonNone)
	return &acceptanceHarness{h, h.openSession(0, 1).claimFence(), payee}
}

func (h *harness) encodeInstantPayment(amount int64) []byte {
	return encodePayment(payment.Transfer{Amount: amount, RequiresAcceptance: true, ExpiresAt: payment.NewDeadline(h.block.Time.Add(7 * time.Second))})
}

func (h *acceptanceHarness) reserveAmount(amount int64) payment.Decision {
	h.Helper()
	transfer := h.encodeInstantPayment(amount)
	require.Equal(h, h.payer.requireReason(transfer, payment.ReasonReserved).CreditorMember, 1)
	return payment.Decision{Reservation: payment.Position{Sequence: h.block.Sequence, Index: 5}, Transfer: transfer}
}

func (s testSession) requireVerdict(decision payment.Decision, verdict payment.Verdict, expected payment.Reason) payment.Result {
	s.Helper()
	decision.Verdict = verdict
	return s.requireReason(payment.AppendDecision(nil, &decision), expected)
}

func TestAcceptanceInstructionsNeedVersion5(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true}).beginVersion2().beginVersion4()
	transfer := h.encodeInstantPayment(1)
	for _, instruction := range [][]byte{
		transfer, payment.AppendSetAcceptance(nil, payment.AcceptanceManual), payment.AppendDecision(nil, &payment.Decision{Transfer: transfer}),
		payment.AppendRecordOutcome(nil, payment.Position{}), payment.AppendReadPosition(nil), payment.AppendReservationQuery(nil, payment.ReservationQuery{}),
		requireValue(payment.AppendSetSettlementAccount(nil, "NLABNA", getGeneratedID(0))),
		payment.AppendSequencedSetting(nil, 1, payment.AppendSetAcceptance(nil, payment.AcceptanceManual)),
	} {
		h.openSession(0, 1).requireReason(instruction, payment.ReasonMalformed)
	}
}

func TestReservationSettlesOnceOnTheDayOfItsAcceptance(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{})
	h.block.Time = time.Date(2027, 1, 8, 23, 59, 58, 0, time.UTC)
	decision := h.reserveAmount(payment.GeneratedBalance)
	record := payment.AppendRecordOutcome(nil, decision.Reservation)
	require.Equal(t, h.payer.execute(encodeRead(getGeneratedID(0))), payment.Result{Balance: payment.GeneratedBalance, ReservedAmount: payment.GeneratedBalance})
	h.payer.requireReason(plainPayment, payment.ReasonInsufficientFunds)
	h.payer.requireStatusChange(0, payment.AccountClosed, payment.ReasonAccountNotEmpty)
	h.payer.requireStatusChange(0, payment.AccountBlocked, payment.ReasonNone)
	h.payer.requireReason(record, payment.ReasonUndecided)
	h.payer.requireVerdict(decision, payment.VerdictAccept, payment.ReasonNotReserved)
	h.payer.requireVerdict(decision, payment.VerdictRelease, payment.ReasonUndecided)

	h.block.Time = h.block.Time.Add(7 * time.Second)
	accepted := h.payee.requireVerdict(decision, payment.VerdictAccept, payment.ReasonNone)
	decisionSequence := h.block.Sequence
	require.Equal(t, accepted.Today, firstDay+1)
	h.payee.requireVerdict(decision, payment.VerdictReject, payment.ReasonNotReserved)
	require.Equal(t, h.ledger.GetDay(firstDay).Members[0].Closing, payment.GeneratedBalance)
	require.Equal(t, h.payer.execute(payment.AppendReadPosition(nil)).Position, payment.MemberPosition{NetAmount: -payment.GeneratedBalance, DecidedCount: 1})

	h.openSession(0, 2).requireReason(record, payment.ReasonNotPayingSession)
	recorded := h.payer.requireReason(record, payment.ReasonNone)
	require.Equal(t, recorded.GetDecisionResult(decision.Reservation, 0), accepted)
	require.Equal(t, recorded.Decided.Execution, payment.Execution{Sequence: decisionSequence, Index: 5, Time: h.block.Time.UnixNano()})
	h.payer.requireReason(record, payment.ReasonNotReserved)
	require.Equal(t, h.payee.execute(encodeRead(getGeneratedID(1))).Balance, 2*payment.GeneratedBalance)
}

func TestEveryVerdictAfterTheDeadlineReleases(t *testing.T) {
	for _, verdict := range []payment.Verdict{payment.VerdictAccept, payment.VerdictReject, payment.VerdictRelease} {
		h := newAcceptanceHarness(t, Rules{})
		decision := h.reserveAmount(10)
		h.block.Time = h.block.Time.Add(7*time.Second + time.Nanosecond)
		h.openSession(4, 1).requireVerdict(decision, verdict, payment.ReasonNotReserved)
		h.payee.requireVerdict(decision, verdict, payment.ReasonExpired)
		require.Equal(t, h.payer.execute(encodeRead(getGeneratedID(0))), payment.Result{Balance: payment.GeneratedBalance})
	}
}

func TestAcceptanceForAClosedCreditorReleases(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{})
	decision := h.reserveAmount(10)
	h.payee.requireReason(encodePayment(payment.Transfer{Debtor: getGeneratedID(1), Creditor: getGeneratedID(2), Amount: payment.GeneratedBalance}), payment.ReasonNone)
	h.payee.requireStatusChange(1, payment.AccountClosed, payment.ReasonNone)
	h.payee.requireVerdict(decision, payment.VerdictAccept, payment.ReasonAccountClosed)
	require.Equal(t, h.payer.execute(encodeRead(getGeneratedID(0))), payment.Result{Balance: payment.GeneratedBalance})
}

func TestNoReservationOutlastsItsMembers(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{})
	decided, accepted := h.reserveAmount(1), h.reserveAmount(2)
	h.reserveAmount(4)
	h.payee.requireVerdict(decided, payment.VerdictReject, payment.ReasonRejectedByPayee)
	h.retireMembers(0)
	h.applyMotion("reassign-accounts 0 2")
	h.payee.requireVerdict(accepted, payment.VerdictAccept, payment.ReasonAccountBlocked)
	successor := h.openSession(4, 1)
	require.Equal(t, successor.execute(encodeRead(getGeneratedID(0))), payment.Result{Balance: payment.GeneratedBalance, ReservedAmount: 4})
	h.retireMembers(0, 1)
	require.Equal(t, successor.execute(encodeRead(getGeneratedID(0))), payment.Result{Balance: payment.GeneratedBalance})
	require.Equal(t, h.ledger.state.reservations.getMember(0).outgoing.getLength(), 0)
}

func (h *harness) listReservations(member int, query payment.ReservationQuery) (positions []payment.Position) {
	for {
		response := requireValue(h.ledger.Query(application.Context{Member: member}, payment.AppendReservationQuery(nil, query)))
		page := requireValue(payment.DecodeReservationPage(response))
		positions = append(positions, page.Reservations...)
		if page.IsLast {
			return positions
		}
		query.Cursor = page.Cursor
	}
}

func TestReservationCountsTowardsTheLimitUntilItsOutcomeIsRecorded(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{})
	transfer := h.encodeInstantPayment(1)
	h.block.Sequence++
	h.block.Member, h.block.Key = 0, 0
	h.ledger.Execute(&application.Request{Context: h.block, Session: 1, Instructions: slices.Repeat([][]byte{transfer}, maxReservationLimit)}, new(resultList))
	last := payment.Decision{Reservation: payment.Position{Sequence: h.block.Sequence, Index: maxReservationLimit - 1}, Transfer: transfer}
	h.payee.requireVerdict(last, payment.VerdictAccept, payment.ReasonNone)
	h.payer.requireReason(transfer, payment.ReasonReservationLimit)

	deadline := decodeInstruction(transfer).ExpiresAt
	require.Equal(t, len(h.listReservations(0, payment.ReservationQuery{List: payment.ListOverdueOutgoing, Time: deadline})), 0)
	require.Equal(t, len(h.listReservations(0, payment.ReservationQuery{List: payment.ListOverdueOutgoing, Time: deadline + 1})), maxReservationLimit-1)
	require.Equal(t, len(h.listReservations(1, payment.ReservationQuery{List: payment.ListOverdueIncoming, Time: deadline + 1})), maxReservationLimit-1)
	require.Equal(t, slices.Equal(h.listReservations(0, payment.ReservationQuery{List: payment.ListDecided}), []payment.Position{last.Reservation}), true)

	h.payer.requireReason(payment.AppendRecordOutcome(nil, last.Reservation), payment.ReasonNone)
	h.payer.requireReason(transfer, payment.ReasonReserved)
}

func TestSettlementAccountExcludesOtherAccountsUnderItsCode(t *testing.T) {
	h := newHarness(t, Rules{BankCodes: map[string]int{"DE37040044": 1, "GBNWBK": 1}}).beginVersion2()
	payer, payee := h.openSession(0, 1).claimFence(), h.openSession(2, 1)
	encodeMapping := func(code, account string) []byte {
		return requireValue(payment.AppendSetSettlementAccount(nil, code, account))
	}
	payee.requireReason(encodeOpen(britishIBAN), payment.ReasonNone)
	h.beginVersion5()
	payee.requireReason(encodeMapping("GBNWBK", getGeneratedID(1)), payment.ReasonBankCodeInUse)
	payee.requireReason(encodeMapping("GBNWBK", britishIBAN), payment.ReasonNone)
	payer.requireReason(encodeMapping("DE37040044", getGeneratedID(0)), payment.ReasonBankCodeNotOwned)
	payee.requireReason(encodeMapping("DE37040044", getGeneratedID(0)), payment.ReasonNotAuthorized)

	plain := encodePayment(payment.Transfer{Creditor: germanIBAN})
	instruction := decodeInstruction(plain)
	instruction.HideAccounts(false, true)
	hidden := append(instruction.AppendEnvelopeHeader(nil, 0, 3, [payment.EnvelopeSaltSize]byte{}), make([]byte, 64+payment.EnvelopeTagSize)...)
	payer.requireReason(hidden, payment.ReasonUnknownAccount)
	payee.requireReason(encodeMapping("DE37040044", britishIBAN), payment.ReasonNone)
	payee.requireReason(encodeOpen(germanIBAN), payment.ReasonBankCodeInUse)
	require.Equal(t, payer.requireReason(hidden, payment.ReasonNone).CreditorMember, 1)
	payer.requireReason(plain, payment.ReasonWrongEnvelopeKey)
	require.Equal(t, payee.execute(encodeRead(britishIBAN)).Balance, 10)
}

// The client record can bound a participant's reservations only from above, so it relies on this test for the exact limit.
func TestParticipantIsRefusedOnlyAbove256Reservations(t *testing.T) {
	h, voter, participant, _ := newParticipantHarness(t)
	voter.requireReason(encodeMemberPayment(0, firstParticipant, 1000), payment.ReasonNone)
	h.openSession(2, 1).claimFence().requireReason(payment.AppendSetAcceptance(nil, payment.AcceptanceManual), payment.ReasonNone)
	transfer := encodePayment(payment.Transfer{
		Debtor: "1024", Creditor: getGeneratedID(1), Amount: 1, RequiresAcceptance: true, ExpiresAt: payment.NewDeadline(h.block.Time.Add(7 * time.Second)),
	})
	for range 256 {
		participant.requireReason(transfer, payment.ReasonReserved)
	}
	participant.requireReason(transfer, payment.ReasonReservationLimit)
}
