package csvfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const paymentHeader = "id,debtor,creditor,amount,reference\n"

func TestSpreadsheetVariantsGiveTheSamePayment(t *testing.T) {
	expected := payment.Transfer{ID: "007", Debtor: sampleIBAN, Creditor: "main account", Amount: 123450, Reference: "März, 1"}
	for name, test := range map[string]struct {
		text string
		line int
	}{
		"plain":      {paymentHeader + "007," + sampleIBAN + `,main account,1234.50,"März, 1"`, 2},
		"semicolons": {"\ufeffID;Debtor;Creditor;Amount (EUR);Reference\r\n007;DE89 3704 0044 0532 0130 00;main account;1.234,50 €;März, 1\r\n;;;;\r\n", 2},
		"UTF-16":     {encodeUTF16(t, "id\tdebtor\tcreditor\t\tamount\treference\n007\t"+sampleIBAN+"\tmain account\t\t1234,5\tMärz, 1\n"), 2},
		"title rows": {"sep=,\nPayments \"Q1\" 2027,,,\n\n" + paymentHeader + "\n, ,,,\n007, de89\u00a03704 00440532013000 , main account, \"1,234.50\", \"März, 1\"\n", 7},
		"CR":         {"title\r\r" + strings.TrimSpace(paymentHeader) + "\r007," + sampleIBAN + ",main account,1234.50,\"März, 1\"\r", 4},
		"reordered":  {"Reference|Currency|AMOUNT|Creditor IBAN|Debtor_Account|Payment ID|\nMärz, 1|eur|1 234.50|main account|" + sampleIBAN + "|007\n", 2},
	} {
		actual, err := collectPayments(test.text, euroOptions)
		if err != nil || !slices.Equal(actual, []paymentfile.Payment{{Transfer: expected, Line: test.line}}) {
			t.Errorf("%s: read %+v with error %v", name, actual, err)
		}
	}
}

func TestInvalidPaymentFilesNameLineAndField(t *testing.T) {
	for text, expected := range map[string]string{
		"": "line 1: found no CSV header",
		strings.Repeat("x", 2*paymentfile.BufferSize):  "line 1: found no CSV header",
		"title\nid,debtor,amount\n":                    "line 2: the header has no column creditor",
		"id,debtor,creditor,amount,Amount\n":           "line 1: amount is the heading of two columns",
		"id,debtor,creditor,amount,referance\n":        `line 1: unknown columns ["referance"]`,
		"id,debtor,creditor,Amount (USD)\n":            `line 1: amount column: "USD" is not`,
		"id,debtor,creditor,amount,ccy\n1,a,b,1,USD":   `line 2: currency "USD" is not`,
		"1,a,b,1.00,x\n" + paymentHeader:               "line 1: the row looks like data",
		paymentHeader + "1,a,b,1,\n2,a,b,12,50,\n":     "line 3: the row has 6 fields",
		paymentHeader + "1,a,b,12":                     "line 2: the file ends after 4",
		paymentHeader + "1,a,b,1,\"x\n2,a,b,1,y\n":     "line 2: extraneous or missing",
		paymentHeader + "1,a,b,1,\"x\n2,a,b,1,y\"\n":   "line 2: reference contains the control character U+000A",
		paymentHeader + "1,a,b,1,M\xe4rz\n":            "line 2: reference is not valid UTF-8",
		"\ufeff" + paymentHeader + "1,a,b,1,M\xe4rz\n": "line 2: reference is not valid UTF-8",
		paymentHeader + "1.23457E+11,a,b,1,\n":         `line 2: id "1.23457E+11" was rounded`,
		paymentHeader + "Total,,,12.50,\n":             "line 2: debtor is empty",
		paymentHeader + "1,a,b,1.2345E+03,\n":          `line 2: amount "1.2345E+03": scientific`,
		paymentHeader + "1,a,b,1.000,\n":               `line 2: amount "1.000": ambiguous`,
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected)
	}
}

func TestParseAmount(t *testing.T) {
	for text, expected := range map[string]int64{
		"12": 1200, "12,5": 1250, ".5": 50, "0.500": 50, "1234.500": 123450, "1,234,567": 123456700, "1.234.567,89": 123456789,
		"1'234.56": 123456, "1\u202f234,56": 123456, "EUR 3": 300, "€3.10": 310, "-€3": -300, "€ −3": -300, "+3": 300, "0": 0,
	} {
		if actual, err := parseAmount(text, euroOptions); err != nil || actual != expected {
			t.Errorf("%q is %d with error %v, expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{
		"", "1,234", "1.230", "0.001", "1,23,4", "12 50", "1.234.56", "1,2.50", "$3", "3 USD", "3k", "1e3", "1.25E+3", "(3.00)", "3-", "--3", "NaN", "1,234 567.00",
		"92233720368547758.08",
	} {
		if actual, err := parseAmount(text, euroOptions); err == nil {
			t.Errorf("%q is %d, expected an error", text, actual)
		}
	}
}

func TestDecimalSeparatorResolvesAmbiguity(t *testing.T) {
	dinar := payment.Currency{Code: "KWD", Exponent: 3}
	for options, expected := range map[*paymentfile.Options]int64{
		{Currency: euroOptions.Currency, DecimalSeparator: ','}: 123000,
		{Currency: euroOptions.Currency, DecimalSeparator: '.'}: 123,
		{Currency: dinar}: 1230,
	} {
		if actual, err := collectPayments(paymentHeader+"1,a,b,1.230,\n", *options); err != nil || actual[0].Amount != expected {
			t.Errorf("%+v: read %+v with error %v, expected amount %d", options, actual, err, expected)
		}
	}
}

func TestReadErrorIsNotTheEndOfTheFile(t *testing.T) {
	testReader.CheckReadError(t, "")
	testReader.CheckReadError(t, paymentHeader+strings.Repeat("1,a,b,1,\n", 10_000))
}

// readAccounts returns the accounts before the first error. It refuses members above 30.
func readAccounts(t *testing.T, text string) (added []payment.Account, err error) {
	options := AccountOptions{Currency: euroOptions.Currency, MemberNames: []string{"Alpha", "Gamma"}, IgnoredColumns: []string{"Devise"}}
	err = ReadAccounts(t.Context(), strings.NewReader(text), options, func(accounts []payment.Account) (int, error) {
		for index, account := range accounts {
			if account.Member > 30 {
				return index, &payment.FieldError{Field: "member", Problem: "is too high"}
			}
			added = append(added, account)
		}
		return len(accounts), nil
	})
	return added, err
}

func TestReadAccounts(t *testing.T) {
	actual, err := readAccounts(t, "Balance;Member;Account\n1.250.000;3.0;de89 3704 0044 0532 0130 00\n0;0;'+250\n")
	if expected := []payment.Account{{ID: sampleIBAN, Member: 3, Balance: 1_250_000}, {ID: "+250"}}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("read %+v with error %v", actual, err)
	}
	for rows, expected := range map[string]string{
		"a,0,100.00\n":              `line 2: balance "100.00": expected a whole number`,
		"a,0,1.000\n":               `line 2: balance "1.000": expected a whole number`,
		"a,x,1\n":                   `line 2: member "x"`,
		",0,1\n":                    "line 2: account is empty",
		"a,0,1\nb,31,1\n":           "line 3: member is too high",
		"a,0,1\nb,1,2\nTotal,1,3\n": `line 4: account "Total" is the total`,
	} {
		_, err := readAccounts(t, "account,member,balance\n"+rows)
		requireErrorPrefix(t, err, expected)
	}
}

func TestReadAccountsReportsTheFirstErrorOfALongFile(t *testing.T) {
	const rowCount = 3*accountBatchSize + 7
	validRows := strings.Repeat("a,0,1\n", rowCount)
	for suffix, expected := range map[string]string{
		"b,31,1\nc,x,1\n":      fmt.Sprintf("line %d: member is too high", rowCount+2),
		"c,x,1\nb,31,1\n":      fmt.Sprintf(`line %d: member "x"`, rowCount+2),
		"b,31,1\n" + validRows: fmt.Sprintf("line %d: member is too high", rowCount+2),
		"\"b,0,1\n" + strings.Repeat("a,0,1\n", maxRowSize): fmt.Sprintf("line %d: the next row has more than", rowCount+1),
	} {
		added, err := readAccounts(t, "account,member,balance\n"+validRows+suffix)
		requireErrorPrefix(t, err, expected)
		if len(added) != rowCount {
			t.Errorf("added %d accounts before %q, expected %d", len(added), expected, rowCount)
		}
	}
}

func formatRow(t *testing.T, fields ...string) string {
	t.Helper()
	var output bytes.Buffer
	writer := NewWriter(&output)
	if err := errors.Join(writer.WriteRow(fields...), writer.Flush()); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestCSVWriterEscapesFormulas(t *testing.T) {
	actual := formatRow(t, "=1+1", "+49", "-1+1", "@x", " =1", "a;=1", "-12.50", "a-b", "'x", "")
	if expected := "'=1+1,'+49,'-1+1,'@x,' =1,a;'=1,-12.50,a-b,'x,\n"; actual != expected {
		t.Errorf("wrote %q, expected %q", actual, expected)
	}
}

func FuzzFormulaEscaping(f *testing.F) {
	for _, field := range []string{"=1", "'=1", "a;\"=1", "-5", "'-5", "-."} {
		f.Add(field)
	}
	f.Fuzz(func(t *testing.T, field string) {
		if actual := unescapeFormulas(escapeFormulas(field)); actual != field {
			t.Fatalf("%q was read back as %q", field, actual)
		}
		cells, err := csv.NewReader(strings.NewReader(formatRow(t, field, "x"))).Read()
		if err != nil {
			t.Fatal(err)
		}
		for cell := range strings.SplitSeq(cells[0], ";") {
			if strings.IndexAny(cell, "=+@") == 0 {
				t.Fatalf("%q was written with the formula %q", field, cell)
			}
		}
	})
}

func FuzzReadAccounts(f *testing.F) {
	f.Add("account,member,balance\na,0,1 000\n")
	f.Fuzz(func(t *testing.T, text string) {
		accounts, err := readAccounts(t, text)
		for _, account := range accounts {
			if err := payment.ValidateAccountID(account.ID); err != nil {
				t.Fatalf("%+v was accepted: %v", account, err)
			}
		}
		if err != nil {
			requireErrorPrefix(t, err, "line ")
		}
	})
}

func FuzzReadPayments(f *testing.F) {
	f.Add(paymentHeader + "1,DE89 3704 0044 0532 0130 00,b,\"1,234.50 €\",x\n")
	f.Add("title\nID;Debtor;Creditor;Amount (EUR)\n1;a;b;1,5\n")
	f.Fuzz(testReader.CheckArbitraryText)
}

func BenchmarkReadPayments(b *testing.B) {
	text := paymentHeader + strings.Repeat("payment-000001,"+sampleIBAN+","+sampleIBAN+",1234.50,Invoice 2027-001\n", 100_000)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		require.NoError(b, ReadPayments(strings.NewReader(text), euroOptions, func(paymentfile.Payment) error { return nil }))
	}
}
