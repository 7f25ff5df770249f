package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const (
	germanIBAN, printedGermanIBAN = "DE89370400440532013000", "DE89 3704 0044 0532 0130 00"
	britishIBAN                   = "GB29NWBK60161331926819"
	// firstDay is 2027-01-08.
	firstDay payment.Date = 20826
)

// harness executes one instruction per block on a ledger of three members with one generated account
// each. Member m has the keys 2m and 2m+1. It moves the state through a snapshot after every block.
type harness struct {
	*testing.T
	ledger *Ledger
	epoch  application.Epoch
	block  application.Context
}

func newHarness(t *testing.T, rules Rules) *harness {
	h := &harness{T: t, ledger: New(Config{MemberCount: 3, AccountCount: 3, Rules: rules}), epoch: application.Epoch{Version: 1, MemberCount: 3}}
	for key := range 6 {
		h.epoch.Keys = append(h.epoch.Keys, application.Key{Member: key / 2})
	}
	require.NoError(t, h.ledger.LoadGenesis())
	h.ledger.BeginEpoch(h.epoch)
	return h
}

func (h *harness) beginVersion2() *harness {
	h.epoch.Version, h.block.Time = 2, time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	h.ledger.BeginEpoch(h.epoch)
	return h
}

type testSession struct {
	*harness
	key    int
	number uint64
}

func (h *harness) openSession(key int, number uint64) testSession { return testSession{h, key, number} }

func (s testSession) execute(instruction []byte) payment.Result {
	s.block.Sequence++
	s.block.Member, s.block.Key = firstParticipant+(s.key-firstParticipantKey)/2, s.key
	if s.key < firstParticipantKey {
		s.block.Member = s.epoch.Keys[s.key].Member
		s.epoch.Keys[s.key].LastSequence = s.block.Sequence
	}
	var results resultList
	s.ledger.Execute(&application.Request{Context: s.block, Session: s.number, Index: 5, Instructions: [][]byte{instruction}}, &results)
	restored := New(s.ledger.config)
	require.NoError(s, restored.Restore(saveSnapshot(s.ledger.Capture())))
	s.ledger = restored
	return results[0]
}

func (s testSession) requireReason(instruction []byte, expected payment.Reason) payment.Result {
	s.Helper()
	result := s.execute(instruction)
	require.Equal(s, result.Reason, expected)
	return result
}

func (s testSession) claimFence() testSession {
	s.Helper()
	s.requireReason(payment.AppendClaim(nil, s.execute(payment.AppendReadPayer(nil)).Generation, nil), payment.ReasonNone)
	return s
}

// encodePayment fills in an ID, an amount of 10, and the generated accounts of members 0 and 1.
func encodePayment(transfer payment.Transfer) []byte {
	transfer.ID, transfer.Amount = "p", cmp.Or(transfer.Amount, 10)
	transfer.Debtor, transfer.Creditor = cmp.Or(transfer.Debtor, getGeneratedID(0)), cmp.Or(transfer.Creditor, getGeneratedID(1))
	return requireValue(payment.AppendTransfer(nil, transfer))
}

var plainPayment = encodePayment(payment.Transfer{})

func TestEachVersionExecutesOnlyItsOwnTransfers(t *testing.T) {
	s := newHarness(t, Rules{IsTrial: true}).openSession(0, 1)
	s.requireReason(plainPayment, payment.ReasonMalformed)
	s.requireReason(payment.AppendClaim(nil, 0, nil), payment.ReasonMalformed)
	s.beginVersion2()
	s.requireReason(encodeTransfer(getGeneratedID(0), getGeneratedID(1), 1), payment.ReasonMalformed)
	require.Equal(t, s.execute(encodeRead(getGeneratedID(0))).Balance, payment.GeneratedBalance)
}

func TestOneSessionPerMemberPaysAcrossKeys(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2()
	program, gateway := h.openSession(0, 1), h.openSession(1, 1)
	program.requireReason(plainPayment, payment.ReasonNotPayingSession)
	gateway.claimFence().requireReason(plainPayment, payment.ReasonNone)
	program.requireReason(plainPayment, payment.ReasonNotPayingSession)
	h.openSession(1, 2).requireReason(plainPayment, payment.ReasonNotPayingSession)

	// Neither a delayed claim nor another member's claim supersedes the paying session.
	program.requireReason(payment.AppendClaim(nil, 0, nil), payment.ReasonNotPayingSession)
	h.openSession(2, 1).claimFence()
	gateway.requireReason(plainPayment, payment.ReasonNone)

	program.claimFence()
	gateway.requireReason(plainPayment, payment.ReasonNotPayingSession)
	require.Equal(t, gateway.execute(encodeRead(getGeneratedID(0))).Balance, payment.GeneratedBalance-20)
}

func TestPayingSessionOutlivesAnEpochWithNewKeysAndMembers(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2()
	gateway := h.openSession(1, 1).claimFence()
	h.epoch.MemberCount, h.epoch.Keys = 4, append(h.epoch.Keys, application.Key{Member: 0}, application.Key{Member: 3})
	h.beginVersion2()
	rotated := h.openSession(6, 1)
	rotated.requireReason(plainPayment, payment.ReasonNotPayingSession)
	h.openSession(7, 1).requireReason(encodeOpen("joiner"), payment.ReasonNone)
	gateway.requireReason(encodePayment(payment.Transfer{Creditor: "joiner", CreditorMember: 3, HasCreditorMember: true}), payment.ReasonNone)
	require.Equal(t, rotated.claimFence().execute(payment.AppendReadPayer(nil)).PaymentCount, 1)
	gateway.requireReason(plainPayment, payment.ReasonNotPayingSession)
}

func TestTrialGrantExcludesSupersededSessions(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true}).beginVersion2()
	superseded := h.openSession(1, 2).claimFence()
	h.openSession(1, 1).claimFence()
	superseded.requireReason(plainPayment, payment.ReasonNotPayingSession)
	require.Equal(t, h.openSession(0, 1).execute(plainPayment), payment.Result{CreditorMember: 1, IsUnfenced: true})
	require.Equal(t, superseded.execute(payment.AppendReadPayer(nil)).PaymentCount, 0)
}

func TestClaimantLearnsOfVersion1PaymentsOfEveryKey(t *testing.T) {
	h := newHarness(t, Rules{})
	h.openSession(1, 1).execute(encodeTransfer(getGeneratedID(0), getGeneratedID(1), 1))
	h.openSession(0, 1).execute(encodeTransfer(getGeneratedID(0), getGeneratedID(1), 1))
	gateway := h.beginVersion2().openSession(1, 2)
	require.Equal(t, gateway.execute(payment.AppendClaim(nil, 0, nil)).LastSequence, 2)
	require.Equal(t, gateway.execute(payment.AppendReadKey(nil, 0)), payment.Result{LastSequence: 2, Version1Sequence: 2})
	require.Equal(t, gateway.execute(payment.AppendReadKey(nil, 1)), payment.Result{LastSequence: 3, Version1Sequence: 1})
	gateway.requireReason(payment.AppendReadKey(nil, 2), payment.ReasonNotAuthorized)
	gateway.requireReason(payment.AppendReadKey(nil, 6), payment.ReasonNotAuthorized)
}

func TestDatesFollowTheBusinessZoneAndTheWindow(t *testing.T) {
	h := newHarness(t, Rules{DuplicateWindowDays: 7, Schedule: Schedule{ZoneRule: "<+11>-11"}}).beginVersion2()
	s := h.openSession(0, 1).claimFence()
	requireWindow := func(today payment.Date) {
		t.Helper()
		for date, expected := range map[payment.Date]payment.Reason{
			today + 1: payment.ReasonFutureDate, today: payment.ReasonNone, today - 7: payment.ReasonNone, today - 8: payment.ReasonExpiredDate,
		} {
			result := s.requireReason(encodePayment(payment.Transfer{Date: date}), expected)
			require.Equal(t, result.IsRecorded(), expected == payment.ReasonNone)
		}
	}
	requireWindow(firstDay)
	h.block.Time = h.block.Time.Add(time.Hour)
	requireWindow(firstDay + 1)
	// The zone's clocks are set back across midnight.
	h.applyMotion("close-time 24:00 <+10>-10")
	requireWindow(firstDay + 1)
	require.Equal(t, payment.ReasonExpiredDate.Status(), payment.StatusUnknown)
}

func TestLongerWindowDoesNotReviveDroppedDates(t *testing.T) {
	s := newHarness(t, Rules{DuplicateWindowDays: 1}).beginVersion2().openSession(0, 1).claimFence()
	s.ledger.state.calendar.WindowDays, s.block.Time = 30, s.block.Time.AddDate(0, 0, 1)
	s.requireReason(encodePayment(payment.Transfer{Date: firstDay - 2}), payment.ReasonExpiredDate)
	s.requireReason(encodePayment(payment.Transfer{Date: firstDay - 1}), payment.ReasonNone)
}

func TestPartitionsHashEveryRecordUntilTheirDayExpires(t *testing.T) {
	s := newHarness(t, Rules{DuplicateWindowDays: 2}).beginVersion2().openSession(0, 1).claimFence()
	records := map[payment.Date][][]byte{}
	for today := firstDay; today < firstDay+4; today++ {
		for _, transfer := range []payment.Transfer{{}, {Date: today - 2}, {Date: today, Creditor: "nobody"}, {Date: today + 1}} {
			instruction := encodePayment(transfer)
			if result := s.execute(instruction); result.IsRecorded() {
				records[result.Partition] = append(records[result.Partition], payment.AppendRecord(nil, &payment.Record{
					Sequence: s.block.Sequence, Index: 5, Time: s.block.Time.UnixNano(), Instruction: instruction, Result: payment.AppendResult(nil, result),
				}))
			}
		}
		s.block.Time = s.block.Time.AddDate(0, 0, 1)
	}
	var first payment.Date
	for _, expected := range []payment.Result{{PaymentCount: 4}, {Partition: firstDay + 2, PaymentCount: 2}, {Partition: firstDay + 3, PaymentCount: 2}} {
		expected.Digest = sha256.Sum256(bytes.Join(records[expected.Partition], nil))
		require.Equal(t, s.execute(payment.AppendReadPartition(nil, first)), expected)
		first = expected.Partition + 1
	}
	require.Equal(t, s.execute(payment.AppendReadPartition(nil, first)), payment.Result{})
	require.Equal(t, s.execute(payment.AppendReadPayer(nil)).PaymentCount, 12)
}

func TestOnlyItsOwnerOpensAccountsUnderABankCode(t *testing.T) {
	for isTrial, unassigned := range map[bool]payment.Reason{false: payment.ReasonBankCodeNotOwned, true: payment.ReasonNone} {
		h := newHarness(t, Rules{IsTrial: isTrial, BankCodes: map[string]int{"NLABNA": 1}})
		owner, other := h.openSession(2, 1), h.openSession(4, 1)
		owner.execute(encodeOpen(printedGermanIBAN))
		owner.execute(encodeOpen(britishIBAN))
		other.execute(encodeOpen(payment.NewIBAN("GB", "NWBK60161300000001")))
		h.beginVersion2()
		for _, iban := range []string{payment.NewIBAN("DE", "370400440000000001"), "nl91 abna 0417 1643 00"} {
			other.requireReason(encodeOpen(iban), payment.ReasonBankCodeNotOwned)
			owner.requireReason(encodeOpen(iban), payment.ReasonNone)
		}
		owner.requireReason(encodeOpen(payment.NewIBAN("GB", "NWBK60161300000002")), unassigned)
		owner.requireReason(encodeOpen("NO9386011117947"), unassigned)
		owner.requireReason(encodeOpen("DE88370400440532013000"), payment.ReasonInvalidIBAN)
	}
}

func TestEverySpellingOfAnIBANIsOneAccount(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true})
	payer, owner, other := h.openSession(0, 1), h.openSession(2, 1), h.openSession(4, 1)
	owner.execute(encodeOpen(printedGermanIBAN))
	h.beginVersion2()
	owner.requireReason(encodeOpen(strings.ToLower(britishIBAN)), payment.ReasonNone)
	for _, id := range []string{germanIBAN, printedGermanIBAN, strings.ToLower(germanIBAN), britishIBAN, "GB29 NWBK 6016 1331 9268 19"} {
		other.requireReason(encodeOpen(id), payment.ReasonAccountExists)
		require.Equal(t, payer.execute(encodePayment(payment.Transfer{Creditor: id})).CreditorMember, 1)
		owner.requireReason(encodePayment(payment.Transfer{Debtor: id, Amount: 1}), payment.ReasonNone)
		other.requireReason(encodePayment(payment.Transfer{Debtor: id, Amount: 1}), payment.ReasonNotAuthorized)
	}
	require.Equal(t, [2]payment.Account(slices.Collect(h.ledger.ListAccounts())[3:]),
		[2]payment.Account{{ID: printedGermanIBAN, Member: 1, Balance: 27}, {ID: britishIBAN, Member: 1, Balance: 18}})
}

func TestAmbiguousSpellingServesOnlyItsOwnersDebits(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true})
	payer := h.openSession(0, 1)
	accounts := []payment.Account{{ID: germanIBAN, Member: 1, Balance: 100}, {ID: printedGermanIBAN, Member: 2, Balance: 200}, {ID: strings.ToLower(germanIBAN), Member: 2, Balance: 300}}
	for _, account := range accounts {
		h.openSession(2*account.Member, 1).execute(encodeOpen(account.ID))
		payer.requireReason(encodeTransfer(getGeneratedID(0), account.ID, account.Balance), payment.ReasonNone)
	}
	h.beginVersion2()
	for _, account := range accounts {
		owner := h.openSession(2*account.Member, 1)
		payer.requireReason(encodePayment(payment.Transfer{Creditor: account.ID}), payment.ReasonAmbiguousAccount)
		payer.requireReason(encodePayment(payment.Transfer{Debtor: account.ID}), payment.ReasonAmbiguousAccount)
		owner.requireReason(encodePayment(payment.Transfer{Debtor: account.ID}), payment.ReasonNone)
		require.Equal(t, owner.execute(encodeRead(account.ID)).Balance, account.Balance-10)
	}
	h.openSession(2, 1).requireReason(encodePayment(payment.Transfer{Debtor: printedGermanIBAN}), payment.ReasonNone)
	require.Equal(t, h.openSession(2, 1).execute(encodeRead(germanIBAN)).Balance, 80)
	h.openSession(4, 1).requireReason(encodePayment(payment.Transfer{Debtor: germanIBAN}), payment.ReasonAmbiguousAccount)
}

func TestCreditorMemberIsCheckedAndRequiredForNewNames(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true})
	payer, owner := h.openSession(0, 1), h.openSession(2, 1)
	owner.execute(encodeOpen("old"))
	h.beginVersion2()
	owner.execute(encodeOpen("new"))
	owner.execute(encodeOpen(germanIBAN))
	for id, expected := range map[string]payment.Reason{"old": payment.ReasonNone, germanIBAN: payment.ReasonNone, "new": payment.ReasonCreditorMemberRequired} {
		payer.requireReason(encodePayment(payment.Transfer{Creditor: id}), expected)
		payer.requireReason(encodePayment(payment.Transfer{Creditor: id, HasCreditorMember: true}), payment.ReasonWrongCreditorMember)
		payer.requireReason(encodePayment(payment.Transfer{Creditor: id, HasCreditorMember: true, CreditorMember: 1}), payment.ReasonNone)
	}
}

func TestQueriesReadButNeverWrite(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true}).beginVersion2()
	before := peekChunks(h.ledger)
	for query, expected := range map[string]payment.Result{
		string(encodeRead(getGeneratedID(0))):    {Balance: payment.GeneratedBalance},
		string(encodeRead(getGeneratedID(1))):    {Reason: payment.ReasonNotAuthorized},
		string(plainPayment):                     {Reason: payment.ReasonMalformed},
		string(encodeOpen("new")):                {Reason: payment.ReasonMalformed},
		string(payment.AppendClaim(nil, 0, nil)): {Reason: payment.ReasonMalformed},
	} {
		require.Equal(t, requireValue(payment.DecodeResult(requireValue(h.ledger.Query(application.Context{}, []byte(query))))), expected)
	}
	requireEqualChunks(t, peekChunks(h.ledger), before)
}

func TestStateEncodingIsStableAndComplete(t *testing.T) {
	s := newHarness(t, Rules{DuplicateWindowDays: 7}).openSession(0, 1)
	s.execute(encodeOpen(printedGermanIBAN))
	s.beginVersion2()
	s.claimFence().execute(encodePayment(payment.Transfer{Date: firstDay, Reference: strings.Repeat("x", 60)}))
	encoded := s.ledger.state.encode(1)
	require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(encoded)), "d4f5d18bc3cc5a8a49b6d5a1be4b53a0eb6331b2bf479f3118ef100b7a2ed494")
	for size := range encoded {
		if _, err := decodeState(encoded[:size], &s.ledger.table, 3); err == nil {
			t.Fatalf("the first %d of %d bytes were accepted", size, len(encoded))
		}
	}
}

func TestInterleavedRecordsAreHashedInOrderAcrossBatches(t *testing.T) {
	var hasher recordHasher
	actual, expected := [...]hash.Hash{sha256.New(), sha256.New()}, [...]hash.Hash{sha256.New(), sha256.New()}
	for sequence := range uint64(5 * hashBatchSize / len(plainPayment)) {
		record, index := &payment.Record{Sequence: sequence, Instruction: plainPayment}, sequence/7%2
		hasher.addRecord(actual[index], record)
		expected[index].Write(payment.AppendRecord(nil, record))
	}
	hasher.flushRecords()
	for index := range actual {
		require.Equal(t, string(actual[index].Sum(nil)), string(expected[index].Sum(nil)))
	}
}
