package receipt

import (
	"os/exec"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// requireValidity checks document with Verify, and with the verifier of examples/node if node is installed.
func requireValidity(t *testing.T, genesis *protocol.Committee, document string, expected bool) {
	t.Helper()
	results := []error{verifyDocument(genesis, document)}
	if _, err := exec.LookPath("node"); err == nil {
		results = append(results, verifyWithNode(t, genesis, document))
	}
	for index, err := range results {
		if isValid := err == nil; isValid != expected {
			t.Errorf("verifier %d returned %v for %.400s, expected validity %t", index, err, document, expected)
		}
	}
}

func TestReceiptShowsTheCancelledPaymentInBothForms(t *testing.T) {
	chain := chaintest.New(t, 1, 7)
	for version, reason := range map[uint8]payment.Reason{4: payment.ReasonInvalidAmount, 5: payment.ReasonCancelled} {
		cancellation, err := payment.AppendCancellation(nil, encodeRent(t), version)
		require.NoError(t, err)
		document := issueEntryReceipt(t, chain, cancellation, payment.Result{Reason: reason}, decodePublicEntry)
		require.Equal(t, strings.Contains(document, `"amount":"12.50","currency":"EUR","reference":"rent","status":"rejected","reason":"cancelled"`), true)
		requireValidity(t, chain.Genesis, document, true)
		requireValidity(t, chain.Genesis, strings.Replace(document, "cancelled", "invalid_amount", 1), false)
	}
}

func TestReceiptsThatOnlyEarlierReleasesIssueStillVerify(t *testing.T) {
	chain := chaintest.New(t, 1, 7)
	cancellation, err := payment.AppendCancellation(nil, encodeRent(t), 4)
	require.NoError(t, err)
	for _, test := range []struct {
		instruction []byte
		reason      payment.Reason
		isFinal     bool
	}{{cancellation, payment.ReasonInvalidAmount, true}, {encodeRent(t), payment.ReasonFutureDate, false}} {
		document := issueEntryReceipt(t, chain, test.instruction, payment.Result{Reason: test.reason}, decodeLiteralEntry)
		requireValidity(t, chain.Genesis, document, test.isFinal)
		decoded, err := Read(strings.NewReader(document), chain.Genesis)
		require.NoError(t, err)
		_, err = decoded.Verify(protocol.NewEpochs(chain.Genesis), euro)
		require.NoError(t, err)
		require.Equal(t, decoded.IsFinal(), test.isFinal)
	}
}

func decodePublicEntry(entry *query.Entry, currency payment.Currency) (*api.OrderedPayment, error) {
	return api.DecodeEntry(entry, currency, payment.NoKeys{})
}
