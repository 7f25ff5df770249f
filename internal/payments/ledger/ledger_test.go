package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

type resultList []payment.Result

func (list *resultList) WriteResult(data []byte) {
	*list = append(*list, requireValue(payment.DecodeResult(data)))
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newGeneratedLedger(tb testing.TB, memberCount, accountCount int) *Ledger {
	tb.Helper()
	ledger := New(Config{MemberCount: memberCount, AccountCount: accountCount})
	if err := ledger.LoadGenesis(); err != nil {
		tb.Fatal(err)
	}
	return ledger
}

func executeInstructions(ledger *Ledger, member int, instructions ...[]byte) []payment.Result {
	var results resultList
	ledger.Execute(&application.Request{Context: application.Context{Member: member}, Instructions: instructions}, &results)
	return results
}

func getGeneratedID(index int) string { return string(payment.AppendGeneratedID(nil, index)) }

func encodeTransfer(debtor, creditor string, amount int64) []byte {
	return requireValue(payment.AppendVersion1Transfer(nil, payment.Transfer{ID: "p", Debtor: debtor, Creditor: creditor, Amount: amount}))
}

func encodeOpen(id string) []byte { return requireValue(payment.AppendOpenAccount(nil, id)) }

func encodeRead(id string) []byte { return requireValue(payment.AppendReadBalance(nil, id)) }

func TestReasonsAndTheirOrder(t *testing.T) {
	ledger, own, foreign := newGeneratedLedger(t, 2, 2), getGeneratedID(0), getGeneratedID(1)
	for index, test := range []struct {
		instruction []byte
		expected    payment.Result
	}{
		{encodeTransfer("nobody", foreign, 0), payment.Result{Reason: payment.ReasonInvalidAmount}},
		{encodeTransfer(own, foreign, math.MinInt64), payment.Result{Reason: payment.ReasonInvalidAmount}},
		{encodeTransfer(foreign, "nobody", math.MaxInt64), payment.Result{Reason: payment.ReasonUnknownAccount}},
		{encodeTransfer(foreign, own, math.MaxInt64), payment.Result{Reason: payment.ReasonNotAuthorized}},
		{encodeTransfer(own, own, payment.GeneratedBalance+1), payment.Result{Reason: payment.ReasonInsufficientFunds}},
		{encodeTransfer(own, own, payment.GeneratedBalance), payment.Result{}},
		{encodeRead(own), payment.Result{Balance: payment.GeneratedBalance}},
		{encodeTransfer(own, foreign, payment.GeneratedBalance), payment.Result{CreditorMember: 1}},
		{encodeRead(own), payment.Result{}},
		{encodeRead(foreign), payment.Result{Reason: payment.ReasonNotAuthorized}},
		{encodeRead(own[:21]), payment.Result{Reason: payment.ReasonUnknownAccount}},
		{encodeOpen(foreign), payment.Result{Reason: payment.ReasonAccountExists}},
		{nil, payment.Result{Reason: payment.ReasonMalformed}},
		{encodeTransfer(own, foreign, 1)[:20], payment.Result{Reason: payment.ReasonMalformed}},
	} {
		if actual := executeInstructions(ledger, 0, test.instruction)[0]; actual != test.expected {
			t.Errorf("instruction %d: result is %+v, expected %+v", index, actual, test.expected)
		}
	}
}

func TestCandidateWithAnotherIDIsNotTheAccount(t *testing.T) {
	table := &newGeneratedLedger(t, 1, 2).table
	for id, expected := range map[string]bool{getGeneratedID(1): true, "nobody": false} {
		l := lookup{hash: table.index.hashID([]byte(id)), account: 0, record: table.records.getRecord(0)}
		exists := table.resolveAccount([]byte(id), &l)
		if exists != expected || exists && (l.account != 1 || string(l.record.getID()) != id) {
			t.Errorf("%s: exists is %v with account %d, expected %v", id, exists, l.account, expected)
		}
	}
}

// model is a reference ledger on a map.
type model map[string]*payment.Account

func (m model) generateInstruction(random *rand.Rand, member int) ([]byte, payment.Result) {
	debtorID, creditorID := getGeneratedID(random.IntN(600)), getGeneratedID(random.IntN(600))
	debtor, creditor, amount := m[debtorID], m[creditorID], 1+random.Int64N(payment.GeneratedBalance)
	if random.IntN(20) == 0 {
		if debtor != nil {
			return encodeOpen(debtorID), payment.Result{Reason: payment.ReasonAccountExists}
		}
		m[debtorID] = &payment.Account{ID: debtorID, Member: member}
		return encodeOpen(debtorID), payment.Result{}
	}
	var result payment.Result
	switch {
	case debtor == nil || creditor == nil:
		result.Reason = payment.ReasonUnknownAccount
	case debtor.Member != member:
		result.Reason = payment.ReasonNotAuthorized
	case debtor.Balance < amount:
		result.Reason = payment.ReasonInsufficientFunds
	default:
		debtor.Balance -= amount
		creditor.Balance += amount
		result.CreditorMember = creditor.Member
	}
	return encodeTransfer(debtorID, creditorID, amount), result
}

func TestRandomInstructionsMatchModel(t *testing.T) {
	const memberCount, genesisCount = 3, 50
	ledger, reference, random := newGeneratedLedger(t, memberCount, genesisCount), model{}, rand.New(rand.NewPCG(1, 1))
	for index := range genesisCount {
		reference[getGeneratedID(index)] = new(payment.GenerateAccount(index, memberCount))
	}
	for request := range 500 {
		member, count := random.IntN(memberCount), 1+random.IntN(3*prefetchGroupSize)
		instructions, expected := make([][]byte, count), make([]payment.Result, count)
		for index := range instructions {
			instructions[index], expected[index] = reference.generateInstruction(random, member)
		}
		if actual := executeInstructions(ledger, member, instructions...); !slices.Equal(actual, expected) {
			t.Fatalf("request %d: results are %v, expected %v", request, actual, expected)
		}
	}
	var total int64
	accounts := slices.Collect(ledger.ListAccounts())
	for _, account := range accounts {
		if total += account.Balance; account != *reference[account.ID] {
			t.Errorf("account is %+v, expected %+v", account, *reference[account.ID])
		}
	}
	if len(accounts) != len(reference) || total != genesisCount*payment.GeneratedBalance {
		t.Errorf("%d accounts hold %d, expected %d that hold the genesis total", len(accounts), total, len(reference))
	}
}

func TestAccountLimitIsPerMemberAndSurvivesRestore(t *testing.T) {
	ledger := newGeneratedLedger(t, 2, 0)
	for index := range payment.MaxOpenedAccounts {
		if result := executeInstructions(ledger, 1, encodeOpen(fmt.Sprint(index)))[0]; result.Reason != payment.ReasonNone {
			t.Fatalf("account %d was rejected: %v", index, result.Reason)
		}
	}
	restored := New(Config{MemberCount: 2})
	if err := restored.Restore(saveSnapshot(ledger.Capture())); err != nil {
		t.Fatal(err)
	}
	for _, current := range []*Ledger{ledger, restored} {
		actual := slices.Concat(executeInstructions(current, 1, encodeOpen("x"), encodeOpen("0")), executeInstructions(current, 0, encodeOpen("x")))
		if expected := []payment.Result{{Reason: payment.ReasonAccountLimit}, {Reason: payment.ReasonAccountExists}, {}}; !slices.Equal(actual, expected) {
			t.Errorf("results are %v, expected %v", actual, expected)
		}
	}
}

func FuzzExecute(f *testing.F) {
	f.Add(encodeTransfer(getGeneratedID(0), getGeneratedID(1), 5), encodeOpen("new"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		ledger := newGeneratedLedger(t, 2, 4)
		results := executeInstructions(ledger, 0, first, second, first)
		var total int64
		for account := range ledger.ListAccounts() {
			total += max(account.Balance, -account.Balance)
		}
		if len(results) != 3 || total != 4*payment.GeneratedBalance {
			t.Fatalf("%d results and a total of %d", len(results), total)
		}
	})
}
