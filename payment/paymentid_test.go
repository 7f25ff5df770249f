package payment_test

import (
	"strings"
	"testing"

	"mirova.example/viewsync/payment"
)

var uncleanIDs = []struct{ paymentID, cleanID, problem string }{
	{"ORD-1     ", "ORD-1", "trailing spaces"},
	{" ORD 1", "ORD 1", "leading or trailing spaces"},
	{"ORD-1\u00a0", "ORD-1", "U+00A0"},
	{"ORD\u202f1", "ORD 1", "U+202F"},
	{"\ufeffORD-1", "ORD-1", "U+FEFF"},
	{"ORD\u00ad-1\u200b ", "ORD-1", "U+00AD"},
	{"\u202aORD-1\u202c", "ORD-1", "U+202A"},
	{"ORD-1\U000e0041", "ORD-1", "U+E0041"},
	{"Mu\u0308ller-1", "Müller-1", "NFC"},
	{"Mu\u200d\u0308ller-1", "Müller-1", "U+200D"},
	{`="0042"`, "0042", "text formula"},
	{`=" ="0042""`, "0042", "text formula"},
	{"   ", "   ", "spaces"},
	{`=""`, `=""`, "text formula"},
}

func TestUncleanPaymentIDIsRefusedByName(t *testing.T) {
	for _, test := range uncleanIDs {
		if err := payment.ValidateNewPaymentID(test.paymentID); err == nil || !strings.Contains(err.Error(), test.problem) {
			t.Errorf("ValidateNewPaymentID(%+q) = %v, expected %q", test.paymentID, err, test.problem)
		}
		if actual := payment.CleanPaymentID(test.paymentID); actual != test.cleanID {
			t.Errorf("CleanPaymentID(%+q) = %+q, expected %+q", test.paymentID, actual, test.cleanID)
		}
		if err := payment.ValidatePaymentID(test.paymentID); err != nil {
			t.Errorf("the saved ID %+q is invalid: %v", test.paymentID, err)
		}
	}
}

func TestMissingValueMarkerIsRefused(t *testing.T) {
	for _, marker := range []string{
		"NOTPROVIDED", "Not Provided", "NOT_PROVIDED", "NONREF", "NULL", "(null)", "<nil>", `\N`, "None", "NaN", "<NA>", "n/a",
		"undefined", "[object Object]", "#N/A", "#REF!", "#NV", "-", "#####", "00000000-0000-0000-0000-000000000000",
	} {
		if err := payment.ValidateNewPaymentID(marker); err == nil || !strings.Contains(err.Error(), "missing value") {
			t.Errorf("ValidateNewPaymentID(%q) = %v, expected a missing value", marker, err)
		}
	}
}

func TestCleanPaymentIDIsAccepted(t *testing.T) {
	for _, paymentID := range []string{
		"0", "-1", ".", "#1001", "ORD 7", "NULL-1", "NONREF/2027", "NOTAPPLICABLE1", "=1+1", `="`, "Müller-1", "支払-1", "क्षमा-1", "💶",
		"8a562c67-ca16-48ba-b074-65581be6f011",
	} {
		if err := payment.ValidateNewPaymentID(paymentID); err != nil {
			t.Errorf("ValidateNewPaymentID(%q) = %v", paymentID, err)
		}
	}
}

func TestSpellingsOfOneIDHaveTheSameContent(t *testing.T) {
	encodeTransfer := func(paymentID string) []byte {
		encoded, err := payment.AppendTransfer(nil, payment.Transfer{ID: paymentID, Debtor: "A", Creditor: "B", Amount: 1})
		if err != nil {
			t.Fatal(err)
		}
		return encoded
	}
	for _, test := range uncleanIDs {
		saved := encodeTransfer(test.paymentID)
		if !payment.HasSameContent(saved, encodeTransfer(test.cleanID)) || payment.HasSameContent(saved, encodeTransfer("ORD-2")) {
			t.Errorf("%+q does not repeat exactly the payment %+q", test.paymentID, test.cleanID)
		}
	}
}

func FuzzCleanPaymentID(f *testing.F) {
	for _, test := range uncleanIDs {
		f.Add(test.paymentID)
	}
	f.Fuzz(func(t *testing.T, paymentID string) {
		if payment.ValidatePaymentID(paymentID) != nil {
			return
		}
		cleanID := payment.CleanPaymentID(paymentID)
		if repeated := payment.CleanPaymentID(cleanID); repeated != cleanID {
			t.Errorf("%+q becomes %+q and then %+q", paymentID, cleanID, repeated)
		}
		if cleanID != paymentID && payment.ValidateNewPaymentID(paymentID) == nil {
			t.Errorf("%+q is accepted, but its clean spelling is %+q", paymentID, cleanID)
		}
	})
}

func BenchmarkValidateNewPaymentID(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		if err := payment.ValidateNewPaymentID("8a562c67-ca16-48ba-b074-65581be6f011"); err != nil {
			b.Fatal(err)
		}
	}
}
