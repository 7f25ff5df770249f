package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func (h *harness) beginVersion6() *harness {
	h.epoch.Version = 6
	h.block.Version = 6
	h.ledger.BeginEpoch(h.epoch)
	return h
}

func (h *harness) advanceDays(dayCount int) { h.block.Time = h.block.Time.AddDate(0, 0, dayCount) }

func (s testSession) getBalance(accountID string) int64 {
	s.Helper()
	return s.requireReason(encodeRead(accountID), payment.ReasonNone).Balance
}

func TestOnlyTheLatestKeyOfAVoterIsAccepted(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2().beginVersion5()
	h.epoch.Keys = append(h.epoch.Keys, application.Key{Member: 1}, application.Key{Member: 1})
	h.beginVersion5()
	payer := h.openSession(0, 1).claimFence()
	payer.requireReason(encodeWithEnvelope(payment.Transfer{}, 3), payment.ReasonNone)
	h.beginVersion6()
	payer.requireReason(encodeWithEnvelope(payment.Transfer{}, 7), payment.ReasonNone)
	payer.requireReason(encodeWithEnvelope(payment.Transfer{}, 3), payment.ReasonWrongEnvelopeKey)

	// A suspension retires the keys and adds none.
	h.epoch.Keys[7].IsRetired = true
	h.beginVersion6()
	h.openSession(0, 2).claimFence().requireReason(encodeWithEnvelope(payment.Transfer{}, 7), payment.ReasonNone)
}

func TestParticipantLearnsNothingAboutFundings(t *testing.T) {
	h, agent, participant, _ := newParticipantHarness(t)
	h.beginVersion6()
	h.applyMotion("settlement-agent 0")
	newFunding := func(id string) []byte {
		return requireValue(payment.AppendTransfer(nil, payment.Transfer{Purpose: payment.PurposeFunding, ID: id, Creditor: getGeneratedID(1), Amount: 5}))
	}
	newSearch := func(id string) []byte { return append([]byte{byte(payment.KindFindLiquidity)}, newFunding(id)...) }
	listingQuery := payment.AppendQueryLiquidity(nil, 1000)
	emptyListing := h.queryAs(1, listingQuery)
	agent.requireReason(newFunding("saved"), payment.ReasonNone)

	refusal := participant.execute(newFunding("saved"))
	require.Equal(t, refusal, payment.Result{Reason: payment.ReasonNotAuthorized, IsUnfenced: true, Links: refusal.Links})
	require.Equal(t, participant.execute(newSearch("saved")), participant.execute(newSearch("absent")))
	require.DeepEqual(t, h.queryAs(firstParticipant, newSearch("saved")), h.queryAs(firstParticipant, newSearch("absent")))
	require.DeepEqual(t, h.queryAs(firstParticipant, listingQuery), emptyListing)

	h.openSession(2, 1).requireReason(newSearch("saved"), payment.ReasonDuplicateID)
	require.Equal(t, bytes.Equal(h.queryAs(1, listingQuery), emptyListing), false)
}

func TestCancellationIsUndatedAndExpiryIsDated(t *testing.T) {
	h := newHarness(t, Rules{DuplicateWindowDays: 1}).beginVersion2().beginVersion6()
	payer, dated := h.openSession(0, 1).claimFence(), encodePayment(payment.Transfer{Date: firstDay, ExpiresAt: 1})
	cancelled := payer.requireReason(encodeCancellation(dated, 6), payment.ReasonCancelled)
	require.Equal(t, [2]payment.Date{cancelled.Partition, cancelled.GetBusinessDay()}, [2]payment.Date{0, firstDay})
	require.Equal(t, payer.requireReason(payment.AppendExpiry(nil, dated), payment.ReasonExpired).Partition, firstDay)
	h.advanceDays(2)
	payer.requireReason(encodeCancellation(dated, 6), payment.ReasonExpiredDate)
	require.Equal(t, payer.execute(payment.AppendReadPartition(nil, 0)).PaymentCount, 1)
}

// reserveBeforeTheClose reserves a payment, dated firstDay, a second before the close, and moves on to the next day.
func (h *acceptanceHarness) reserveBeforeTheClose() payment.Decision {
	h.block.Time = time.Date(2027, 1, 8, 23, 59, 59, 0, time.UTC)
	encoded := encodePayment(payment.Transfer{Date: firstDay, RequiresAcceptance: true, ExpiresAt: payment.NewDeadline(h.block.Time.Add(7 * time.Second))})
	h.payer.requireReason(encoded, payment.ReasonReserved)
	h.block.Time = h.block.Time.Add(2 * time.Second)
	return payment.Decision{Reservation: payment.Position{Sequence: h.block.Sequence, Index: 5}, Transfer: encoded}
}

func TestPartitionIsRetainedForTheWindowAfterADecision(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{DuplicateWindowDays: 2})
	h.beginVersion6()
	h.payee.requireVerdict(h.reserveBeforeTheClose(), payment.VerdictAccept, payment.ReasonNone)
	h.advanceDays(2)
	require.Equal(t, h.payer.execute(payment.AppendReadPayer(nil)).Cutoff, firstDay)
	require.Equal(t, h.payer.execute(payment.AppendReadPayer(nil)).Partition, firstDay+1)
	require.Equal(t, h.payee.execute(payment.AppendReadPayer(nil)).Partition, 0)
	require.Equal(t, h.payer.execute(payment.AppendReadPartition(nil, 1)).Partition, firstDay)
	require.Equal(t, h.payee.execute(payment.AppendReadPayer(nil)).Cutoff, firstDay+1)
	h.payer.requireReason(encodePayment(payment.Transfer{Date: firstDay}), payment.ReasonExpiredDate)
	h.advanceDays(1)
	require.Equal(t, h.payer.execute(payment.AppendReadPayer(nil)).Cutoff, firstDay+2)
	require.Equal(t, h.payer.execute(payment.AppendReadPartition(nil, 1)).PaymentCount, 0)
}

func TestLateReleaseDoesNotRetainAPartitionAgain(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{DuplicateWindowDays: 2})
	h.beginVersion6()
	accepted, released := h.reserveBeforeTheClose(), h.reserveBeforeTheClose()
	h.payee.requireVerdict(accepted, payment.VerdictAccept, payment.ReasonNone)
	h.advanceDays(2)
	h.payer.requireVerdict(released, payment.VerdictRelease, payment.ReasonExpired)
	h.advanceDays(1)
	require.Equal(t, h.payer.execute(payment.AppendReadPayer(nil)).Cutoff, firstDay+2)
}

func TestReservationIsReleasedWhenItsRecordExpires(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{DuplicateWindowDays: 2})
	h.beginVersion6()
	undated, dated := h.reserveAmount(1), h.reserveBeforeTheClose()
	h.advanceDays(1)
	require.Equal(t, h.payer.execute(encodeRead(getGeneratedID(0))).ReservedAmount, 11)
	h.advanceDays(1)
	account := h.payer.execute(encodeRead(getGeneratedID(0)))
	require.Equal(t, [2]int64{account.Balance, account.ReservedAmount}, [2]int64{payment.GeneratedBalance, 1})
	require.Equal(t, h.payee.execute(payment.AppendReadPosition(nil)).Position.IncomingCount, 1)
	h.payee.requireVerdict(dated, payment.VerdictAccept, payment.ReasonNotReserved)
	h.payer.requireVerdict(undated, payment.VerdictRelease, payment.ReasonExpired)
}

func TestGatewaysHaveTimeToReleaseAReservationAfterShortDays(t *testing.T) {
	start := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	h := newAcceptanceHarness(t, Rules{DuplicateWindowDays: 1, Schedule: Schedule{DaySeconds: 1, Origin: start.Unix()}})
	h.beginVersion6()
	today := h.payer.execute(payment.AppendReadPayer(nil)).Today
	h.payer.requireReason(encodePayment(payment.Transfer{Date: today, RequiresAcceptance: true, ExpiresAt: payment.NewDeadline(start)}), payment.ReasonReserved)
	// A halt leaves the gateways no time, so the delay counts from the first close after it.
	h.block.Time = start.Add(time.Hour)
	require.Equal(t, h.payer.execute(payment.AppendReadPosition(nil)).ReservedAmount, 10)
	h.block.Time = h.block.Time.Add(abandonmentDelay - time.Second)
	require.Equal(t, h.payer.execute(payment.AppendReadPosition(nil)).ReservedAmount, 10)
	h.block.Time = h.block.Time.Add(time.Second)
	require.Equal(t, h.payer.execute(payment.AppendReadPosition(nil)).ReservedAmount, 0)
}

func TestCloseBeforeTheDeadlineDoesNotStartTheAbandonmentDelay(t *testing.T) {
	start := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	h := newAcceptanceHarness(t, Rules{DuplicateWindowDays: 1, Schedule: Schedule{DaySeconds: 1, Origin: start.Unix()}})
	h.beginVersion6()
	today := h.payer.execute(payment.AppendReadPayer(nil)).Today
	deadline := start.Add(5 * time.Second)
	h.payer.requireReason(encodePayment(payment.Transfer{Date: today, RequiresAcceptance: true, ExpiresAt: payment.NewDeadline(deadline)}), payment.ReasonReserved)
	firstOverdueTime := deadline.Add(time.Hour)
	for _, closeTime := range []time.Time{deadline, firstOverdueTime} {
		h.block.Time = closeTime
		require.Equal(t, h.payer.execute(payment.AppendReadPosition(nil)).ReservedAmount, 10)
	}
	h.block.Time = firstOverdueTime.Add(abandonmentDelay)
	require.Equal(t, h.payer.execute(payment.AppendReadPosition(nil)).ReservedAmount, 0)
}

func TestSuccessorPaysOnlyAfterANewClaim(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2().beginVersion6()
	successor := h.openSession(0, 1).claimFence()
	h.retireMembers(1, 2)
	for _, leaver := range []string{"1", "2"} {
		h.applyMotion("reassign-accounts " + leaver + " 0")
		successor.requireReason(plainPayment, payment.ReasonNotPayingSession)
		successor.requireReason(payment.AppendClaim(nil, 1, nil), payment.ReasonNotPayingSession)
	}
	h.openSession(0, 2).claimFence().requireReason(plainPayment, payment.ReasonNone)
}

func TestDeadlineMayBeAMinuteAheadOfAClockThatBlockTimeTrails(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{})
	h.beginVersion6()
	for lifetime, expected := range map[time.Duration]payment.Reason{70 * time.Second: payment.ReasonReserved, 71 * time.Second: payment.ReasonInvalidDeadline} {
		h.payer.requireReason(encodePayment(payment.Transfer{RequiresAcceptance: true, ExpiresAt: payment.NewDeadline(h.block.Time.Add(lifetime))}), expected)
	}
}

func TestRestoredReservationNeedsPreciseTime(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{})
	decision := h.reserveAmount(1)
	require.Equal(t, h.ledger.NeedsPreciseTime(), true)
	h.payee.requireVerdict(decision, payment.VerdictAccept, payment.ReasonNone)
	require.Equal(t, h.ledger.NeedsPreciseTime(), false)
}

func TestNewOwnerSeesAndReleasesInheritedReservations(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{})
	h.beginVersion6()
	successor := h.openSession(4, 1).claimFence()
	var expected []payment.Position
	inherited, own := h.encodeInstantPayment(1), decodeInstruction(h.encodeInstantPayment(1)).CopyTransfer()
	own.Debtor = getGeneratedID(2)
	for _, payer := range []testSession{h.payer, successor, h.payer} {
		h.block.Sequence++
		request := &application.Request{Context: h.block, Session: 1}
		request.Member, request.Key = payer.key/2, payer.key
		for index := range payment.MaxReservationPageSize {
			request.Instructions = append(request.Instructions, map[int][]byte{0: inherited, 2: encodePayment(own)}[request.Member])
			expected = append(expected, payment.Position{Sequence: h.block.Sequence, Index: uint32(index)})
		}
		h.ledger.Execute(request, new(resultList))
	}
	decision := payment.Decision{Reservation: expected[0], Transfer: inherited}
	h.retireMembers(0)
	successor.requireVerdict(decision, payment.VerdictRelease, payment.ReasonNotReserved)
	h.applyMotion("reassign-accounts 0 2")
	position := successor.execute(payment.AppendReadPosition(nil))
	require.Equal(t, [2]int{int(position.ReservedAmount), int(position.Position.OutgoingCount)}, [2]int{len(expected), len(expected)})
	successor.requireVerdict(decision, payment.VerdictAccept, payment.ReasonNotReserved)
	successor.requireVerdict(decision, payment.VerdictRelease, payment.ReasonUndecided)

	h.block.Time = h.block.Time.Add(time.Minute)
	var overdue []payment.Position
	for page := (payment.ReservationPage{}); !page.IsLast; overdue = append(overdue, page.Reservations...) {
		query := payment.ReservationQuery{List: payment.ListOverdueOutgoing, Cursor: page.Cursor, Time: payment.NewDeadline(h.block.Time)}
		page = *requireValue(payment.DecodeReservationPage(h.queryAs(2, payment.AppendReservationQuery(nil, query))))
	}
	require.Equal(t, slices.Equal(overdue, expected), true)
	require.Equal(t, successor.requireVerdict(decision, payment.VerdictRelease, payment.ReasonExpired).Decided.Payer, 0)
	require.Equal(t, successor.execute(encodeRead(getGeneratedID(0))).ReservedAmount, 2*payment.MaxReservationPageSize-1)
}

func TestReleaseAtAnEpochChangeIsListedAsAChangeOfThatBlock(t *testing.T) {
	h := newAcceptanceHarness(t, Rules{})
	h.reserveAmount(1)
	h.payer.execute(payment.AppendReadPayer(nil))
	h.epoch.BaseSequence = h.block.Sequence + 5
	h.retireMembers(0, 1)
	captured := h.ledger.Capture()
	defer captured.Release()
	require.Equal(t, fmt.Sprint(captured.(*snapshot).ListChangedWords(getBalanceChunkIndex(0), h.epoch.BaseSequence-1)), "[0]")
}

func TestNextAgentCannotSettleACancelledFundingAfterTheWindow(t *testing.T) {
	for version, expected := range map[int]payment.Reason{5: payment.ReasonNone, 6: payment.ReasonDuplicateID} {
		h := newHarness(t, Rules{DuplicateWindowDays: 1}).beginVersion2().beginVersion5()
		if version == 6 {
			h.beginVersion6()
		}
		predecessor, successor := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
		h.applyMotion("settlement-agent 0")
		predecessor.requireReason(encodeCancellation(h.encodeFunding("cancelled", "", firstDay), 6), payment.ReasonCancelled)
		predecessor.requireReason(h.encodeFunding("settled", "", firstDay), payment.ReasonNone)
		h.applyMotion("settlement-agent 1")
		h.advanceDays(2)
		successor.requireReason(h.encodeFunding("settled", "", firstDay+2), payment.ReasonNone)
		successor.requireReason(h.encodeFunding("cancelled", "", firstDay+2), expected)
	}
}
