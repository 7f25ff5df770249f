package statement

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/isoschema"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestStatementsMatchAModelOfRandomDays(t *testing.T) {
	const dayCount, idleDay = 4, 1
	h, random := newHistory(t), rand.New(rand.NewPCG(1, 2))
	balances := slices.Repeat([]int64{payment.GeneratedBalance}, accountCount)
	var expected [dayCount][memberCount][]string
	for day := range dayCount {
		addRow := func(member int, entry, id string) {
			expected[day][member] = append(expected[day][member], entry+","+id+","+euro.FormatAmount(balances[member]+balances[member+memberCount]))
		}
		for member := range memberCount {
			addRow(member, "opening_balance", "")
		}
		h.SetTime(startTime.AddDate(0, 0, day))
		for number := 0; number < 400 && day != idleDay; number++ {
			// Members 1 and 3 have few entries.
			debtor, creditor, amount := 2*random.IntN(accountCount/2), 2*random.IntN(accountCount/2), 1+random.Int64N(payment.GeneratedBalance)
			if random.IntN(100) == 0 {
				debtor, creditor = random.IntN(accountCount), random.IntN(accountCount)
			}
			id := fmt.Sprint("p", day, "-", number)
			if h.appendTransfers(debtor%memberCount, newTransfer(id, debtor, creditor, amount)); amount <= balances[debtor] {
				balances[debtor] -= amount
				addRow(debtor%memberCount, "debit", id)
				balances[creditor] += amount
				addRow(creditor%memberCount, "credit", id)
			}
		}
		for member := range memberCount {
			addRow(member, map[bool]string{true: "provisional_"}[day == dayCount-1]+"closing_balance", "")
		}
	}
	for day, members := range expected {
		for member, rows := range members {
			require.Equal(t, selectColumns(t, h.readStatement(member, firstDate+payment.Date(day), FormatCSV), "entry", "id", "balance"), strings.Join(rows, "\n"))
		}
	}
}

func TestBalanceRunsAcrossChunks(t *testing.T) {
	h, expected := newHistory(t), []string{"20000000.00"}
	for range 2 * chunkQueueLength {
		h.appendTransfers(0, slices.Repeat([]payment.Transfer{newTransfer("p", 0, 1, 1)}, chunkEntryCount+1)...)
		for range chunkEntryCount + 1 {
			expected = append(expected, euro.FormatAmount(2*payment.GeneratedBalance+int64(len(expected))))
		}
	}
	require.Equal(t, selectColumns(t, h.readStatement(1, firstDate, FormatCSV), "balance") == strings.Join(append(expected, expected[len(expected)-1]), "\n"), true)
}

func TestOpenDayEndsAtTheHead(t *testing.T) {
	h := newHistory(t)
	h.appendTransfers(0, newTransfer("before", 0, 1, 1))
	head := h.readHead(1)
	h.appendTransfers(0, newTransfer("after", 0, 1, 1))
	h.SetTime(startTime.AddDate(0, 0, 1))
	h.appendTransfers(0, newTransfer("next day", 0, 1, 1))
	var output strings.Builder
	require.NoError(t, h.writeStatement(&output, 1, payment.CurrentDay, FormatCSV, head))
	require.Equal(t, selectColumns(t, output.String(), "entry", "id", "date"),
		"opening_balance,,2027-01-08\ncredit,before,2027-01-08\nprovisional_closing_balance,,2027-01-08")
}

func TestReassignmentAfterTheHeadMovesTheHead(t *testing.T) {
	h := newHistory(t)
	h.appendTransfers(0, newTransfer("before", 0, 1, 1))
	head := h.readHead(1)
	head.ReadLater = func(context.Context) (Head, error) { return h.readHead(1), nil }
	h.ledger.BeginEpoch(application.Epoch{Version: int(h.identity.Committee.Version), MemberCount: memberCount, RetiredMembers: []int{2}, Keys: make([]application.Key, memberCount)})
	h.ledger.ApplyMotion(application.Context{Sequence: uint64(h.GetLastSequence()), Time: startTime}, application.Motion{"reassign-accounts", "2", "1"})
	var output strings.Builder
	require.NoError(t, h.writeStatement(&output, 1, payment.CurrentDay, FormatCSV, head))
	require.Equal(t, selectColumns(t, output.String(), "entry", "purpose"), "opening_balance,\ncredit,reassignment\ncredit,payment\nprovisional_closing_balance,")
}

func TestDatesOutsideTheLedgersDays(t *testing.T) {
	h := newHistory(t)
	h.appendTransfers(0, newTransfer("p", 0, 1, 1))
	require.Equal(t, selectColumns(t, h.readStatement(0, firstDate-1, FormatCSV), "entry", "balance"), "opening_balance,20000000.00\nclosing_balance,20000000.00")
	require.ErrorIs(t, h.writeStatement(io.Discard, 0, firstDate+1, FormatCSV, h.readHead(0)), ErrUnknownDay)
	upgraded := *h.identity.Committee
	upgraded.Version = protocol.Version1
	_, err := ResolveDay(&upgraded, &payment.Day{Date: firstDate, FirstSequence: 10}, firstDate-1)
	require.ErrorContains(t, err, "export those up to sequence 9")
}

const (
	longID    = "8a562c67-ca16-18ba-b074-65581be6f011"
	reference = `=1+1;<a href="x">&amp;</a> ü`
)

// appendEveryPurpose books a payment, its return, a funding and a defunding for member 1.
func (h *history) appendEveryPurpose() {
	paid, returned := newTransfer(longID, 0, 1, 1250), newTransfer("return", 1, 0, 250)
	paid.Reference, paid.UETR, paid.EndToEndID, paid.InstructionID = reference, longID, longID, "instruction"
	h.appendTransfers(0, paid)
	returned.Purpose, returned.Date, returned.UETR = payment.PurposeReturn, firstDate, "8a562c67-ca16-48ba-b074-65581be6f011"
	returned.Original = payment.Original{Sequence: uint64(h.GetLastSequence()), ID: longID, Amount: 1250, ReturnReason: "AC04"}
	returned.Reference = strings.Repeat("ü", 139) + "\uffff"
	h.appendTransfers(1, returned)
	h.appendTransfers(agentMember,
		payment.Transfer{Purpose: payment.PurposeFunding, ID: "in", Creditor: getAccountID(1), Amount: 700},
		payment.Transfer{Purpose: payment.PurposeDefunding, ID: "out", Debtor: getAccountID(5), Amount: 300})
}

func TestStatementHasEveryPurpose(t *testing.T) {
	h := newHistory(t)
	h.appendEveryPurpose()
	text := h.readStatement(1, firstDate, FormatCSV)
	require.Equal(t, selectColumns(t, text, "entry", "purpose", "amount", "balance", "debtor_member", "creditor_member", "original_position"), `opening_balance,,,20000000.00,,,
credit,payment,12.50,20000012.50,0,1,
debit,return,2.50,20000010.00,1,0,5-0
credit,funding,7.00,20000017.00,,1,
debit,defunding,3.00,20000014.00,1,,
provisional_closing_balance,,,20000014.00,,,`)
	require.Equal(t, strings.Split(selectColumns(t, text, "time", "reference"), "\n")[1], "2027-01-08T09:30:00Z,'"+reference)
	require.Equal(t, selectColumns(t, h.readStatement(agentMember, firstDate, FormatCSV), "entry"), "opening_balance\nprovisional_closing_balance")
}

func TestCamt053HasBalancesEntriesAndUnchangedText(t *testing.T) {
	h := newHistory(t)
	h.appendEveryPurpose()
	for _, closingCode := range []string{"ITBD", "CLBD"} {
		text := h.readStatement(1, firstDate, FormatCamt053)
		var document struct {
			BalanceCodes []string `xml:"BkToCstmrStmt>Stmt>Bal>Tp>CdOrPrtry>Cd"`
			Balances     []string `xml:"BkToCstmrStmt>Stmt>Bal>Amt"`
			Amounts      []string `xml:"BkToCstmrStmt>Stmt>Ntry>Amt"`
			Sides        []string `xml:"BkToCstmrStmt>Stmt>Ntry>CdtDbtInd"`
			IDs          []string `xml:"BkToCstmrStmt>Stmt>Ntry>AddtlNtryInf"`
			References   []string `xml:"BkToCstmrStmt>Stmt>Ntry>NtryDtls>TxDtls>RmtInf>Ustrd"`
		}
		require.NoError(t, xml.Unmarshal([]byte(text), &document))
		require.Equal(t, fmt.Sprint(document.BalanceCodes, document.Balances, document.Amounts, document.Sides, document.IDs, document.References[:1]),
			"[OPBD "+closingCode+"] [20000000.00 20000014.00] [12.50 2.50 7.00 3.00] [CRDT DBIT CRDT DBIT] ["+longID+" return in out] ["+reference+"]")
		isoschema.ValidateDocument(t, "camt.053.001.08", text)
		h.SetTime(startTime.AddDate(0, 0, 1))
		h.appendTransfers(2, newTransfer("next day", 2, 2, 1))
	}
	isoschema.ValidateDocument(t, "camt.053.001.08", h.readStatement(1, firstDate+1, FormatCamt053))
}

func TestCamt053KeepsTextThatXMLCannotRepresent(t *testing.T) {
	h := newHistory(t)
	paid := newTransfer("a\\\ufffe", 0, 1, 1)
	paid.Reference = strings.Repeat("\uffff", payment.MaxReferenceLength)
	h.appendTransfers(0, paid, newTransfer("a\\\ufffd", 0, 1, 1))
	text := h.readStatement(1, firstDate, FormatCamt053)
	var document struct {
		Details []struct {
			Names []string `xml:"SplmtryData>PlcAndNm"`
			Texts []string `xml:"SplmtryData>Envlp>EscapedText"`
		} `xml:"BkToCstmrStmt>Stmt>Ntry>NtryDtls>TxDtls"`
	}
	require.NoError(t, xml.Unmarshal([]byte(text), &document))
	require.Equal(t, fmt.Sprint(document.Details), `[{[id reference] [a\\\ufffe `+strings.Repeat(`\uffff`, payment.MaxReferenceLength)+"]} {[] []}]")
	isoschema.ValidateDocument(t, "camt.053.001.08", text)
}

func TestCamt053KeepsTheLongestDetailsWhole(t *testing.T) {
	const maxISOAddressLength = 7 * 70
	h := newHistory(t)
	paid := newTransfer("p", 0, 1, 1)
	paid.Details = payment.Details{
		DebtorName: strings.Repeat("é", payment.MaxNameLength), DebtorAddress: strings.Repeat("a", payment.MaxAddressLength), DebtorBIC: "COBADEFFXXX",
		CreditorAddress: strings.Repeat("é<", maxISOAddressLength/2), CreditorBIC: "PSSTFRPP", PurposeCode: "SALA",
	}
	h.appendTransfers(0, paid)
	text := h.readStatement(1, firstDate, FormatCamt053)
	var document struct {
		Details struct {
			DebtorName    string   `xml:"RltdPties>Dbtr>Pty>Nm"`
			DebtorAddress string   `xml:"SplmtryData>Envlp>EscapedText"`
			CreditorLines []string `xml:"RltdPties>Cdtr>Pty>PstlAdr>AdrLine"`
			DebtorBIC     string   `xml:"RltdAgts>DbtrAgt>FinInstnId>BICFI"`
			CreditorBIC   string   `xml:"RltdAgts>CdtrAgt>FinInstnId>BICFI"`
			PurposeCode   string   `xml:"Purp>Cd"`
		} `xml:"BkToCstmrStmt>Stmt>Ntry>NtryDtls>TxDtls"`
	}
	require.NoError(t, xml.Unmarshal([]byte(text), &document))
	actual := document.Details
	require.Equal(t, payment.Details{
		DebtorName: actual.DebtorName, DebtorAddress: actual.DebtorAddress, DebtorBIC: actual.DebtorBIC,
		CreditorAddress: strings.Join(actual.CreditorLines, ""), CreditorBIC: actual.CreditorBIC, PurposeCode: actual.PurposeCode,
	}, paid.Details)
	isoschema.ValidateDocument(t, "camt.053.001.08", text)
}

func TestStatementEndsOnlyIfItsEntriesLeadToTheClosingBalance(t *testing.T) {
	writeWithoutEntries := func(format Format, day payment.MemberDay) (string, error) {
		var output strings.Builder
		described := newSummary(Request{Genesis: &protocol.Committee{}, Currency: euro, Format: format},
			&payment.Day{Date: firstDate, IsClosed: true, Members: []payment.MemberDay{day}})
		err := described.writeStatement(t.Context(), &output, func(context.Context, func([]query.Entry, protocol.Sequence) error) error { return nil })
		return output.String(), err
	}
	for day, expected := range map[payment.MemberDay]string{
		{Opening: 100, Reassigned: 50, Closing: 150}: "credit,reassignment,0.50,1.50",
		{Opening: 100, Reassigned: -100}:             "debit,reassignment,1.00,0.00",
	} {
		text, err := writeWithoutEntries(FormatCSV, day)
		require.NoError(t, err)
		require.Equal(t, strings.Split(selectColumns(t, text, "entry", "purpose", "amount", "balance"), "\n")[1], expected)
		text, err = writeWithoutEntries(FormatCamt053, day)
		require.NoError(t, err)
		isoschema.ValidateDocument(t, "camt.053.001.08", text)
	}
	text, err := writeWithoutEntries(FormatCSV, payment.MemberDay{Opening: 100, Closing: 101})
	require.ErrorContains(t, err, "a balance of 1.00, but the ledger has 1.01")
	require.Equal(t, strings.Contains(text, "closing_balance"), false)
	_, err = writeWithoutEntries(FormatCamt053, payment.MemberDay{Opening: 1 << 62, Closing: 1 << 62})
	require.ErrorContains(t, err, "18 digits")
}

func BenchmarkWriteStatement(b *testing.B) {
	const blockCount, blockSize = 100, 1000
	h := newHistory(b)
	for range blockCount {
		h.appendTransfers(0, slices.Repeat([]payment.Transfer{newTransfer("invoice-1234567", 0, 1, 1)}, blockSize)...)
	}
	for _, format := range []Format{FormatCSV, FormatCamt053} {
		b.Run(string(format), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, h.writeStatement(io.Discard, 1, firstDate, format, h.readHead(1)))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*blockCount*blockSize), "ns/entry")
		})
	}
}
