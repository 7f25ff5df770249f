package receipt

import (
	"bytes"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var euro = payment.Currency{Code: "EUR", Exponent: 2}

// newReceipt returns the genesis of a cluster of 7, and a receipt that replicas 1, 2 and 4 signed two key rotations later.
func newReceipt(t testing.TB, result payment.Result) (*protocol.Committee, string) {
	chain := chaintest.New(t, 1, 7)
	chain.RotateKeys()
	chain.RotateKeys()
	return chain.Genesis, issueReceipt(t, chain, result)
}

// issueReceipt returns a receipt that replicas 1, 2 and 4 signed in the latest epoch of chain.
func issueReceipt(t testing.TB, chain *chaintest.Chain, result payment.Result) string {
	return issueEntryReceipt(t, chain, encodeRent(t), result, decodePublicEntry)
}

func encodeRent(t testing.TB) []byte {
	instruction, err := payment.AppendTransfer(nil, payment.Transfer{ID: "p1", Debtor: "from", Creditor: "to", Amount: 1250, Reference: "rent"})
	require.NoError(t, err)
	return instruction
}

type entryDecoder func(*query.Entry, payment.Currency) (*api.OrderedPayment, error)

func issueEntryReceipt(t testing.TB, chain *chaintest.Chain, instruction []byte, result payment.Result, decodeEntry entryDecoder) string {
	attestation := &query.Attestation{Proofs: chain.Epochs.ListProofs(0), Entry: query.Entry{
		Sequence: 40, Index: 5, Member: 3, Instruction: instruction, Result: payment.AppendResult(nil, result), Time: 1_800_000_000_123_456_789,
	}}
	for _, replica := range []int{1, 2, 4} {
		attestation.Signatures = append(attestation.Signatures, chain.Replicas[replica].SignStatement(attestation.Entry.GetStatement(chain.Epochs.Latest())))
	}
	ordered, err := decodeEntry(&attestation.Entry, euro)
	require.NoError(t, err)
	require.Equal(t, ordered.Time.Year(), 2027)
	document, err := json.Marshal(New(chain.Genesis, ordered, attestation))
	require.NoError(t, err)
	return string(document)
}

func verifyDocument(committee *protocol.Committee, document string) error {
	receipt, err := Read(strings.NewReader(document), committee)
	if err != nil {
		return err
	}
	if _, err := receipt.Verify(protocol.NewEpochs(committee), euro); err != nil {
		return err
	}
	return receipt.CheckFinal()
}

// listTamperedValues returns every variant of a JSON value in which one leaf is changed or one member
// or element is removed, so a field that is added to the format is covered too.
func listTamperedValues(value any) (variants []any) {
	switch typed := value.(type) {
	case map[string]any:
		for name, member := range typed {
			for _, replacement := range append(listTamperedValues(member), nil) {
				variant := maps.Clone(typed)
				if variant[name] = replacement; replacement == nil {
					delete(variant, name)
				}
				variants = append(variants, variant)
			}
		}
	case []any:
		for index, element := range typed {
			variants = append(variants, slices.Delete(slices.Clone(typed), index, index+1))
			for _, replacement := range append(listTamperedValues(element), typed[(index+1)%len(typed)]) {
				variants = append(variants, slices.Replace(slices.Clone(typed), index, index+1, replacement))
			}
		}
	case float64:
		return []any{typed + 1, typed - 1, typed + 1<<16, typed + 1<<32}
	case string:
		if typed == "" {
			return []any{"0"}
		}
		return []any{typed + "0", typed[1:], string(typed[0]^1) + typed[1:]}
	}
	return variants
}

func TestEveryTamperedFieldFails(t *testing.T) {
	for _, result := range []payment.Result{{}, {CreditorMember: 6}, {Reason: payment.ReasonInsufficientFunds}} {
		committee, document := newReceipt(t, result)
		var genuine any
		if err := errors.Join(verifyDocument(committee, document), json.Unmarshal([]byte(document), &genuine)); err != nil {
			t.Fatalf("the genuine receipt %s fails: %v", document, err)
		}
		variants := listTamperedValues(genuine)
		for _, variant := range variants {
			tampered, err := json.Marshal(variant)
			if err != nil || verifyDocument(committee, string(tampered)) == nil {
				t.Errorf("the tampered receipt %s passes; encoding error: %v", tampered, err)
			}
		}
		if len(variants) < 80 {
			t.Errorf("only %d variants were checked", len(variants))
		}
	}
}

func TestMisleadingReceiptsFail(t *testing.T) {
	committee, document := newReceipt(t, payment.Result{Reason: payment.ReasonInsufficientFunds})
	for _, edit := range [][2]string{
		{`"status":"rejected"`, `"status":"settled"`},
		{`"status":"rejected","reason":"insufficient_funds"`, `"status":"settled","creditor_member":0`},
		{`"insufficient_funds"`, `"unknown_account"`},
		{`"insufficient_funds"`, `"insufficient_funds","creditor_member":2`},
		{`"amount":"12.50"`, `"amount":"99.00","amount":"12.50"`},
		{`"amount":"12.50"`, `"amount":"12.50","Amount":"99.00"`},
		{`"debtor":"from","creditor":"to"`, `"debtor":"fro","creditor":"mto"`},
		{`"currency":"EUR"`, `"currency":"USD"`},
		{`"version"`, `"note":"paid","version"`},
	} {
		tampered := strings.Replace(document, edit[0], edit[1], 1)
		if verifyDocument(committee, tampered) == nil {
			t.Errorf("the receipt passes with %s in place of %s", edit[1], edit[0])
		}
	}
	// The same keys in another cluster.
	other := *committee
	other.ClusterID = protocol.Hash{0xcd}
	if verifyDocument(&other, strings.Replace(document, committee.ClusterID.String(), other.ClusterID.String(), 1)) == nil {
		t.Error("the receipt passes in another cluster")
	}
}

func FuzzVerify(f *testing.F) {
	committee, document := newReceipt(f, payment.Result{CreditorMember: 6})
	genuine, err := Read(strings.NewReader(document), nil)
	if err != nil {
		f.Fatal(err)
	}
	f.Add([]byte(document))
	f.Fuzz(func(t *testing.T, data []byte) {
		receipt, err := Read(bytes.NewReader(data), nil)
		if err == nil && verifyDocument(committee, string(data)) == nil && !reflect.DeepEqual(receipt.Payment, genuine.Payment) {
			t.Errorf("the forged receipt %s passes", data)
		}
	})
}
