package ledger

import (
	"strconv"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const firstParticipant, firstParticipantKey = 1024, 8192

// newParticipantHarness admits two participants. Each has opened an account that is named after its number.
func newParticipantHarness(t *testing.T) (h *harness, voter, first, second testSession) {
	h = newHarness(t, Rules{}).beginVersion2().beginVersion5()
	h.ledger.UpdateParticipants(h.block, []application.Participant{describeParticipant(0), describeParticipant(1)})
	first, second = h.openSession(firstParticipantKey+1, 1).claimFence(), h.openSession(firstParticipantKey+3, 1).claimFence()
	first.requireReason(encodeOpen("1024"), payment.ReasonNone)
	second.requireReason(encodeOpen("1025"), payment.ReasonNone)
	return h, h.openSession(1, 1).claimFence(), first, second
}

func describeParticipant(index int) application.Participant {
	return application.Participant{Member: firstParticipant + index, ClientKey: firstParticipantKey + 2*index}
}

func encodeMemberPayment(payer, payee int, amount int64) []byte {
	getAccount := func(member int) string {
		if member < firstParticipant {
			return getGeneratedID(member)
		}
		return strconv.Itoa(member)
	}
	return encodePayment(payment.Transfer{Debtor: getAccount(payer), Creditor: getAccount(payee), Amount: amount, CreditorMember: payee, HasCreditorMember: true})
}

func (s testSession) requireLinks(instruction []byte, expected ...application.Link) (sequence uint64) {
	s.Helper()
	encoded := payment.AppendResult(nil, s.execute(instruction))
	require.DeepEqual(s, s.ledger.AppendLinks(nil, encoded, s.block.Sequence), expected)
	return s.block.Sequence
}

func TestLinksLeadThroughEveryBlockThatConcernsAParticipant(t *testing.T) {
	h, voter, first, _ := newParticipantHarness(t)
	voter.requireLinks(plainPayment)
	received := voter.requireLinks(encodeMemberPayment(0, 1024, 100), application.Link{Member: 1024})
	first.requireLinks(payment.AppendReadPayer(nil))
	rejected := first.requireLinks(encodeMemberPayment(1024, 1025, 101), application.Link{Member: 1024, PreviousSequence: received})
	internal := first.requireLinks(encodeMemberPayment(1024, 1024, 1), application.Link{Member: 1024, PreviousSequence: rejected})
	last := first.requireLinks(encodeMemberPayment(1024, 1025, 5), application.Link{Member: 1024, PreviousSequence: internal}, application.Link{Member: 1025})
	for member, expected := range map[int]uint64{0: 0, 1000: 0, 1024: last, 1025: last, 1026: 0} {
		require.Equal(t, h.ledger.GetLastLinkedSequence(member), expected)
	}
}

func (s testSession) readOwnDay(date payment.Date) *payment.Day {
	s.Helper()
	digest := s.execute(payment.AppendReadDay(nil, date)).Digest
	day := requireValue(payment.DecodeDay(requireValue(s.ledger.Query(s.block, payment.AppendQueryDay(nil, date)))))
	require.Equal(s, day.GetDigest(), digest)
	return day
}

func newFlow(payer, payee int, amounts ...int64) payment.Flow {
	flow := payment.Flow{Payer: payer, Payee: payee}
	for _, amount := range amounts {
		flow.AddTransfer(amount)
	}
	return flow
}

func TestEachParticipantSeesOnlyItsOwnDay(t *testing.T) {
	h, voter, first, second := newParticipantHarness(t)
	voter.requireReason(encodeMemberPayment(0, 1, 7), payment.ReasonNone)
	voter.requireReason(encodeMemberPayment(0, 1024, 100), payment.ReasonNone)
	first.requireReason(encodeMemberPayment(1024, 1025, 30), payment.ReasonNone)
	first.requireReason(encodeMemberPayment(1024, 1024, 2), payment.ReasonNone)
	second.requireReason(encodeMemberPayment(1025, 2, 4), payment.ReasonNone)
	require.DeepEqual(t, first.readOwnDay(payment.CurrentDay).Members, []payment.MemberDay{{}, {}})
	h.block.Time = h.block.Time.AddDate(0, 0, 2)

	shared := voter.readOwnDay(firstDay)
	require.DeepEqual(t, shared.MemberNumbers, []int{0, 1, 2, payment.OtherMembers})
	require.Equal(t, shared.Members[3], payment.MemberDay{Closing: 96})
	require.DeepEqual(t, shared.Flows, []payment.Flow{newFlow(0, 1, 7), newFlow(0, 3, 100), newFlow(3, 2, 4), newFlow(3, 3, 30, 2)})
	own := first.readOwnDay(firstDay)
	require.DeepEqual(t, own.MemberNumbers, []int{1024, payment.OtherMembers})
	require.DeepEqual(t, own.Members, []payment.MemberDay{{Closing: 70}, {}})
	require.DeepEqual(t, own.Flows, []payment.Flow{newFlow(0, 0, 2), newFlow(0, 1, 30), newFlow(1, 0, 100)})
	require.Equal(t, [...]int64{int64(own.LastSequence), own.CloseTime}, [...]int64{int64(shared.LastSequence), shared.CloseTime})
	require.Equal(t, second.readOwnDay(firstDay+1).GetMember(1025), payment.MemberDay{Opening: 26, Closing: 26})

	h.ledger.UpdateParticipants(h.block, []application.Participant{describeParticipant(2)})
	require.DeepEqual(t, h.openSession(firstParticipantKey+4, 1).readOwnDay(firstDay).Members, []payment.MemberDay{{}, {}})
}

func TestClosedDaysOfParticipantsExpire(t *testing.T) {
	h, voter, first, _ := newParticipantHarness(t)
	voter.requireReason(encodeMemberPayment(0, 1024, 100), payment.ReasonNone)
	closeDays := func(dayCount int) (retainedSize int) {
		for range dayCount {
			h.block.Time = h.block.Time.AddDate(0, 0, 1)
			voter.execute(payment.AppendReadPayer(nil))
		}
		for _, day := range h.ledger.state.closedDays {
			retainedSize += len(day.participants.encoded)
		}
		return retainedSize
	}
	fullSize := closeDays(ParticipantRetentionDays)
	retained := first.readOwnDay(firstDay)
	require.Equal(t, retained.GetMember(1024), payment.MemberDay{Closing: 100})
	require.Equal(t, retained.IsExpired(), false)

	closeDays(1)
	expired := first.readOwnDay(firstDay)
	require.Equal(t, expired.IsExpired(), true)
	require.Equal(t, [...]uint64{expired.FirstSequence, expired.LastSequence}, [...]uint64{retained.FirstSequence, retained.LastSequence})
	require.Equal(t, first.readOwnDay(firstDay+1).GetMember(1024), payment.MemberDay{Opening: 100, Closing: 100})
	require.Equal(t, voter.readOwnDay(firstDay).GetMember(payment.OtherMembers), payment.MemberDay{Closing: 100})
	require.Equal(t, closeDays(10) <= fullSize, true)
}

func TestNewKeysOfAParticipantEndItsPayingSession(t *testing.T) {
	h, voter, first, _ := newParticipantHarness(t)
	voter.requireReason(encodeMemberPayment(0, 1024, 100), payment.ReasonNone)
	changed := describeParticipant(0)
	changed.Generation = 1
	h.ledger.UpdateParticipants(h.block, []application.Participant{changed})
	first.requireReason(encodeMemberPayment(1024, 0, 1), payment.ReasonNotPayingSession)
	first.claimFence().requireReason(encodeMemberPayment(1024, 0, 1), payment.ReasonNone)

	changed.IsRemoved = true
	h.ledger.UpdateParticipants(h.block, []application.Participant{changed})
	lastLinked := h.ledger.GetLastLinkedSequence(1024)
	voter.requireReason(encodeMemberPayment(0, 1024, 1), payment.ReasonAccountBlocked)
	h.applyMotion("reassign-accounts 1024 0")
	require.Equal(t, voter.execute(payment.AppendReadPredecessor(nil, 0)), payment.Result{CreditorMember: 1024, LastSequence: lastLinked})
	require.Equal(t, voter.execute(encodeRead("1024")).Balance, 99)
}

func TestMotionsRefuseUnusedNumbersAndRolesThatNeedAReplica(t *testing.T) {
	h, _, _, _ := newParticipantHarness(t)
	for expected, motion := range map[string]application.Motion{
		"member 3 does not exist":      {"account-quota", "3", "5"},
		"member 1024 is a participant": {"settlement-agent", "1024"},
	} {
		_, err := h.ledger.DescribeMotion(h.block, motion)
		require.ErrorContains(t, err, expected)
	}
	h.epoch.MemberCount, h.epoch.Keys = 4, append(h.epoch.Keys, application.Key{Member: 3})
	h.ledger.BeginEpoch(h.epoch)
	h.applyMotion("account-quota 3 5")
	require.DeepEqual(t, h.openSession(6, 1).readOwnDay(payment.CurrentDay).MemberNumbers, []int{0, 1, 2, 3, payment.OtherMembers})
}

func TestEnvelopeMustBeForTheLatestKeyOfAParticipant(t *testing.T) {
	h, _, _, _ := newParticipantHarness(t)
	changed := describeParticipant(0)
	changed.Generation = 1
	h.ledger.UpdateParticipants(h.block, []application.Participant{changed})
	transfer := payment.Transfer{Creditor: "1024", CreditorMember: 1024, HasCreditorMember: true}
	for generation, expected := range []payment.Reason{payment.ReasonWrongEnvelopeKey, payment.ReasonNone, payment.ReasonWrongEnvelopeKey} {
		sealed := encodeWithEnvelope(transfer, payment.NewKeyNumber(firstParticipantKey+1, generation))
		h.openSession(1, uint64(generation+2)).claimFence().requireReason(sealed, expected)
	}
}
