package ledger

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const germanBankCode, customerIBAN = "DE37040044", "DE62370400440532013001"

func encodeMapping(code, accountID string) []byte {
	return requireValue(payment.AppendSetSettlementAccount(nil, code, accountID))
}

// encodeHiddenTransfer hides customerIBAN. Member m has the gateway key 2m+1.
func encodeHiddenTransfer(transfer payment.Transfer, payer, payee int) []byte {
	instruction := decodeInstruction(encodePayment(transfer))
	instruction.HideAccounts(transfer.Debtor == customerIBAN, transfer.Creditor == customerIBAN)
	header := instruction.AppendEnvelopeHeader(nil, payment.KeyNumber(2*payer+1), payment.KeyNumber(2*payee+1), [payment.EnvelopeSaltSize]byte{})
	return append(header, make([]byte, 64+payment.EnvelopeTagSize)...)
}

// newMappingHarness returns member 0, and member 1, which has germanBankCode and the accounts "first" and "second".
func newMappingHarness(t *testing.T) (h *harness, payer, bank testSession) {
	h = newHarness(t, Rules{DuplicateWindowDays: 2, BankCodes: map[string]int{germanBankCode: 1}}).beginVersion2().beginVersion5()
	bank = h.openSession(2, 1).claimFence()
	bank.requireReason(encodeOpen("first"), payment.ReasonNone)
	bank.requireReason(encodeOpen("second"), payment.ReasonNone)
	return h, h.openSession(0, 1).claimFence(), bank
}

func TestCodeThatIsMappedToAnIBANUnderItCanMove(t *testing.T) {
	h, payer, bank := newMappingHarness(t)
	bank.requireReason(encodeOpen(germanIBAN), payment.ReasonNone)
	bank.requireReason(encodeMapping(germanBankCode, germanIBAN), payment.ReasonNone)
	bank.requireReason(encodeMapping(germanBankCode, "second"), payment.ReasonBankCodeInUse)
	h.beginVersion6()
	bank.requireReason(encodeMapping(germanBankCode, "second"), payment.ReasonNone)
	h.applyMotion("bank-code " + germanBankCode + " 2")
	h.openSession(4, 1).requireReason(encodeMapping(germanBankCode, getGeneratedID(2)), payment.ReasonNone)

	require.Equal(t, payer.requireReason(encodeHiddenTransfer(payment.Transfer{Creditor: customerIBAN}, 0, 2), payment.ReasonNone).CreditorMember, 2)
	require.Equal(t, payer.requireReason(encodePayment(payment.Transfer{Creditor: germanIBAN}), payment.ReasonNone).CreditorMember, 1)
	digests := requireValue(payment.DecodeAccountDigests(h.queryAs(0, payment.AppendQueryAccountDigests(nil))))
	require.DeepEqual(t, digests, []payment.AccountDigest{payment.NewAccountDigest(germanIBAN)})
}

func TestReturnDebitsTheSettlementAccountThatReceivedItsOriginal(t *testing.T) {
	h, payer, bank := newMappingHarness(t)
	h.beginVersion6()
	var returns [][]byte
	for _, accountID := range []string{"first", "second", getGeneratedID(1)} {
		bank.requireReason(encodeMapping(germanBankCode, accountID), payment.ReasonNone)
		payer.requireReason(encodeHiddenTransfer(payment.Transfer{Creditor: customerIBAN}, 0, 1), payment.ReasonNone)
		original := payment.Original{Sequence: h.block.Sequence, Index: 5, ID: "p", Amount: 10}
		returned := payment.Transfer{Purpose: payment.PurposeReturn, Debtor: customerIBAN, Creditor: getGeneratedID(0), HasCreditorMember: true, Amount: 5, Original: original}
		returns = append(returns, encodeHiddenTransfer(returned, 1, 0))
	}
	h.advanceDays(2)
	requireBalances := func(expected ...int64) {
		t.Helper()
		require.DeepEqual(t, []int64{bank.getBalance("first"), bank.getBalance("second"), bank.getBalance(getGeneratedID(1)) - payment.GeneratedBalance}, expected)
	}
	for _, returned := range returns {
		bank.requireReason(returned, payment.ReasonNone)
	}
	requireBalances(5, 5, 5)

	// The current settlement account stands in for a closed one.
	bank.requireReason(returns[0], payment.ReasonNone)
	bank.requireReason(requireValue(payment.AppendSetStatus(nil, "first", payment.AccountClosed)), payment.ReasonNone)
	bank.requireReason(returns[0], payment.ReasonNone)
	requireBalances(0, 5, 0)
}

// M3764
func TestReturnThatNamesNoMemberDebitsTheCurrentAccountAndCreditsOnlyThePayer(t *testing.T) {
	h, payer, bank := newMappingHarness(t)
	bank.requireReason(encodeMapping(germanBankCode, "first"), payment.ReasonNone)
	payer.requireReason(encodeHiddenTransfer(payment.Transfer{Creditor: customerIBAN, Amount: 20}, 0, 1), payment.ReasonNone)
	returned := h.newCustomerReturn()
	returned.HasCreditorMember = false
	misdirected := returned
	misdirected.Original.Member = 2
	// The rules of version 5 ignore the original's member.
	bank.requireReason(encodeHiddenTransfer(misdirected, 1, 0), payment.ReasonNone)
	h.beginVersion6()
	bank.requireReason(encodeMapping(germanBankCode, getGeneratedID(1)), payment.ReasonNone)
	for _, member := range []int{2, math.MaxUint16} {
		misdirected.Original.Member = member
		bank.requireReason(encodeHiddenTransfer(misdirected, 1, 0), payment.ReasonWrongCreditorMember)
	}
	bank.requireReason(encodeHiddenTransfer(returned, 1, 0), payment.ReasonNone)
	require.Equal(t, bank.getBalance("first"), 10)
	require.Equal(t, bank.getBalance(getGeneratedID(1)), payment.GeneratedBalance-10)
}

func TestAcceptanceAfterAMoveSettlesWhereItsReturnIsDebited(t *testing.T) {
	h, payer, bank := newMappingHarness(t)
	h.beginVersion6()
	bank.requireReason(payment.AppendSetAcceptance(nil, payment.AcceptanceManual), payment.ReasonNone)
	bank.requireReason(encodeMapping(germanBankCode, "first"), payment.ReasonNone)
	instant := payment.Transfer{Creditor: customerIBAN, RequiresAcceptance: true, ExpiresAt: payment.NewDeadline(h.block.Time.Add(time.Second))}
	var decisions [2]payment.Decision
	for index := range decisions {
		decisions[index].Transfer = encodeHiddenTransfer(instant, 0, 1)
		payer.requireReason(decisions[index].Transfer, payment.ReasonReserved)
		decisions[index].Reservation = payment.Position{Sequence: h.block.Sequence, Index: 5}
	}
	bank.requireReason(encodeMapping(germanBankCode, "second"), payment.ReasonNone)
	bank.requireVerdict(decisions[0], payment.VerdictAccept, payment.ReasonNone)
	original := payment.Original{Sequence: h.block.Sequence, Index: 5, ID: "p", Amount: 10}
	returned := payment.Transfer{Purpose: payment.PurposeReturn, Debtor: customerIBAN, Creditor: getGeneratedID(0), HasCreditorMember: true, Original: original}
	bank.requireReason(encodeHiddenTransfer(returned, 1, 0), payment.ReasonNone)

	// The payment of one member never settles at another.
	h.applyMotion("bank-code " + germanBankCode + " 2")
	h.openSession(4, 1).requireReason(encodeMapping(germanBankCode, getGeneratedID(2)), payment.ReasonNone)
	bank.requireVerdict(decisions[1], payment.VerdictAccept, payment.ReasonNone)
	require.Equal(t, [2]int64{bank.getBalance("first"), bank.getBalance("second")}, [2]int64{0, 10})
}

func TestMovesAreLimitedForEachOwnerWithinTheWindow(t *testing.T) {
	h, _, bank := newMappingHarness(t)
	h.beginVersion6()
	mappings := [][]byte{encodeMapping(germanBankCode, "first"), encodeMapping(germanBankCode, "second")}
	for index := range 1 + payment.MaxMappingMoves {
		bank.requireReason(mappings[index%2], payment.ReasonNone)
	}
	bank.requireReason(mappings[0], payment.ReasonNone)
	bank.requireReason(mappings[1], payment.ReasonAccountLimit)
	h.applyMotion("bank-code " + germanBankCode + " 2")
	h.openSession(4, 1).requireReason(encodeMapping(germanBankCode, getGeneratedID(2)), payment.ReasonNone)
	h.applyMotion("bank-code " + germanBankCode + " 1")
	h.advanceDays(2)
	bank.requireReason(mappings[1], payment.ReasonAccountLimit)
	h.advanceDays(1)
	bank.requireReason(mappings[1], payment.ReasonNone)
}

func formatBankCode(number int) string { return fmt.Sprintf("DE%08d", number) }

// mapBankCodes maps count codes below the number end, in descending order, and returns the number of successes.
func (h *harness) mapBankCodes(member, end, count int) (mappedCount int) {
	h.block.Sequence++
	request := &application.Request{Context: h.block}
	request.Member = member
	for offset := range count {
		request.Instructions = append(request.Instructions, encodeMapping(formatBankCode(end-1-offset), getGeneratedID(member)))
	}
	var results resultList
	h.ledger.Execute(request, &results)
	return len(slices.DeleteFunc(results, func(result payment.Result) bool { return result.Reason == payment.ReasonAccountLimit }))
}

func TestMemberOfATrialClusterCannotExhaustTheMappings(t *testing.T) {
	h := newHarness(t, Rules{IsTrial: true, BankCodes: map[string]int{germanBankCode: 0}}).beginVersion2().beginVersion6()
	require.Equal(t, h.mapBankCodes(0, 1000, 1000), payment.MaxUnassignedMappings)
	h.openSession(0, 1).requireReason(encodeMapping(germanBankCode, getGeneratedID(0)), payment.ReasonNone)
	require.Equal(t, h.mapBankCodes(0, 2000, 1), 0)
	require.Equal(t, h.mapBankCodes(1, 2000, 1), 1)
}

func TestEveryMappedCodeIsListed(t *testing.T) {
	const codeCount = payment.MaxListedBankCodes + 10
	rules := Rules{BankCodes: map[string]int{}}
	for number := range codeCount {
		rules.BankCodes[formatBankCode(number)] = 0
	}
	h := newHarness(t, rules).beginVersion2().beginVersion6()
	require.Equal(t, h.mapBankCodes(0, codeCount, codeCount), payment.MaxListedBankCodes)
	listing := requireValue(payment.DecodeBankCodeListing(h.queryAs(1, payment.AppendQueryBankCodes(nil, 0))))
	require.Equal(t, len(listing.Codes), payment.MaxListedBankCodes)
	for index, listed := range listing.Codes {
		require.Equal(t, listed.IsMapped && listed.Code == padBankCode([]byte(formatBankCode(10+index))), true)
	}
}

// Version 5 has no limit, so its history can have this many.
func BenchmarkDescendingMappings(b *testing.B) {
	const codeCount = 200_000
	for b.Loop() {
		ledger := New(Config{MemberCount: 1, AccountCount: 1, Rules: Rules{IsTrial: true}})
		require.NoError(b, ledger.LoadGenesis())
		ledger.BeginEpoch(application.Epoch{Version: 5, MemberCount: 1})
		(&harness{ledger: ledger}).mapBankCodes(0, codeCount, codeCount)
	}
}

func TestOnlyAccountUnderACodeAllowsItsFirstMappingOnceItIsClosed(t *testing.T) {
	h, payer, bank := newMappingHarness(t)
	const crowdedBankCode = "DE11111111"
	h.applyMotion("bank-code " + crowdedBankCode + " 1")
	for _, iban := range []string{germanIBAN, payment.NewIBAN("DE", "111111110000000001"), payment.NewIBAN("DE", "111111110000000002")} {
		bank.requireReason(encodeOpen(iban), payment.ReasonNone)
		bank.requireReason(requireValue(payment.AppendSetStatus(nil, iban, payment.AccountClosed)), payment.ReasonNone)
	}
	bank.requireReason(encodeMapping(germanBankCode, "first"), payment.ReasonBankCodeInUse)
	h.beginVersion6()
	bank.requireReason(encodeMapping(crowdedBankCode, "first"), payment.ReasonBankCodeInUse)
	bank.requireReason(encodeMapping(germanBankCode, "first"), payment.ReasonNone)
	payer.requireReason(encodeHiddenTransfer(payment.Transfer{Creditor: customerIBAN}, 0, 1), payment.ReasonNone)
	payer.requireReason(encodePayment(payment.Transfer{Creditor: germanIBAN}), payment.ReasonAccountClosed)
}

func TestListedSettingsRepeatAMoveFromAnIBANUnderTheCode(t *testing.T) {
	h, _, bank := newMappingHarness(t)
	h.beginVersion6()
	first := MemberSetting{Member: 1, BankCode: germanBankCode, SettlementAccount: germanIBAN}
	second := MemberSetting{Member: 2, BankCode: germanBankCode, SettlementAccount: getGeneratedID(2)}
	bank.requireReason(encodeOpen(germanIBAN), payment.ReasonNone)
	bank.requireReason(encodeMapping(germanBankCode, "first"), payment.ReasonBankCodeInUse)
	bank.requireReason(encodeMapping(germanBankCode, germanIBAN), payment.ReasonNone)
	require.DeepEqual(t, h.ledger.ListMemberSettings(), []MemberSetting{first})
	h.applyMotion("bank-code " + germanBankCode + " 2")
	h.openSession(4, 1).requireReason(encodeMapping(germanBankCode, getGeneratedID(2)), payment.ReasonNone)
	require.DeepEqual(t, h.ledger.ListMemberSettings(), []MemberSetting{first, second})
	bank.requireReason(requireValue(payment.AppendSetStatus(nil, germanIBAN, payment.AccountClosed)), payment.ReasonNone)
	require.DeepEqual(t, h.ledger.ListMemberSettings(), []MemberSetting{second})
}

func TestPaymentThatWasAcceptedAfterItsCodeChangedOwnerCanBeReturned(t *testing.T) {
	for _, lastAccount := range []string{"first", "second"} {
		h, payer, bank := newMappingHarness(t)
		h.beginVersion6()
		h.block.Time = time.Date(2027, 1, 8, 23, 59, 50, 0, time.UTC)
		bank.requireReason(payment.AppendSetAcceptance(nil, payment.AcceptanceManual), payment.ReasonNone)
		bank.requireReason(encodeMapping(germanBankCode, "first"), payment.ReasonNone)
		instant := payment.Transfer{Creditor: customerIBAN, RequiresAcceptance: true, ExpiresAt: payment.NewDeadline(h.block.Time.Add(time.Minute))}
		decision := payment.Decision{Transfer: encodeHiddenTransfer(instant, 0, 1)}
		payer.requireReason(decision.Transfer, payment.ReasonReserved)
		decision.Reservation = payment.Position{Sequence: h.block.Sequence, Index: 5}
		bank.requireReason(encodeMapping(germanBankCode, lastAccount), payment.ReasonNone)
		h.applyMotion("bank-code " + germanBankCode + " 2")
		newOwner := h.openSession(4, 1).claimFence()
		newOwner.requireReason(encodeMapping(germanBankCode, getGeneratedID(2)), payment.ReasonNone)
		// The payment can be returned for a day longer than the move would be kept.
		h.block.Time = h.block.Time.Add(20 * time.Second)
		bank.requireVerdict(decision, payment.VerdictAccept, payment.ReasonNone)
		returned := h.newCustomerReturn()
		require.Equal(t, bank.getBalance(lastAccount), 10)

		h.block.Time = h.block.Time.AddDate(0, 0, 2)
		payer.requireReason(encodeHiddenTransfer(returned, 0, 0), payment.ReasonNotAuthorized)
		bank.requireReason(encodeHiddenTransfer(returned, 1, 0), payment.ReasonNone)
		require.Equal(t, bank.getBalance(lastAccount), 0)
		require.Equal(t, newOwner.getBalance(getGeneratedID(2)), payment.GeneratedBalance)
	}
}
