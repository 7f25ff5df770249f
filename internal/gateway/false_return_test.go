package gateway

import (
	"encoding/csv"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// signReturn lets member send a return to member 0 without a gateway.
func (c *scriptedCluster) signReturn(member int, returnID string, amount int64, original api.Position, originalID string, payer int) {
	c.executeAsEarlierGateway(member, payment.Transfer{
		Purpose: payment.PurposeReturn, ID: returnID, Debtor: getAccountID(member), Creditor: getAccountID(0), Amount: amount,
		Original: payment.Original{Sequence: uint64(original.Sequence), Index: original.Index, Member: payer, ID: originalID, Amount: max(amount, 100)},
	})
}

func (c *caller) listReturnWarnings() string {
	var warnings []string
	var page api.StreamPage
	require.NoError(c.t, json.Unmarshal([]byte(c.downloadChecked("/v1/stream/page?incoming=true&timeout_ms=30000")), &page))
	for _, received := range page.Payments {
		warnings = append(warnings, received.ID+":"+received.ReturnWarning)
	}
	return strings.Join(warnings, " ")
}

// downloadChecked repeats a download until no check has timed out, as one may on a loaded machine.
func (c *caller) downloadChecked(path string) (text string) {
	require.WaitUntil(c.t, time.Minute, "every return is checked", func() bool {
		response := c.sendRequest(http.MethodGet, path, nil)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(c.t, err)
		require.Equal(c.t, response.StatusCode, http.StatusOK)
		text = string(body)
		return !strings.Contains(text, api.ReturnUnchecked)
	})
	return text
}

// W2007
func TestStreamAndStatementOfThePayerMarkEachFalseReturn(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	position, small := payer.requireSettled(newPayment("p", "1")), payer.requireSettled(newPayment("small", "1"))
	foreign := cluster.startGateway(2).requireSettled(newSuccessorPayment("foreign"))
	cluster.signReturn(3, "third-member", 100, position, "p", 0)
	cluster.signReturn(1, "part", 40, position, "p", 0)
	cluster.advanceDays(1)
	cluster.signReturn(1, "rest", 60, position, "p", 0)
	cluster.signReturn(1, "repeated", 60, position, "p", 0)
	cluster.signReturn(1, "large", 101, small, "small", 0)
	cluster.signReturn(1, "other-id", 1, small, "p", 0)
	cluster.signReturn(1, "foreign", 1, foreign, "foreign", 2)
	cluster.signReturn(1, "false-payer", 1, foreign, "foreign", 0)
	cluster.signReturn(1, "future", 1, api.Position{Sequence: 1 << 40}, "p", 0)
	const secondDay = "rest: repeated:return_exceeds_original large:return_exceeds_original other-id:unknown_original foreign:unknown_original " +
		"false-payer:unknown_original future:unknown_original"

	rows, err := csv.NewReader(strings.NewReader(payer.downloadChecked("/v1/statements/current?format=csv"))).ReadAll()
	require.NoError(t, err)
	var credits []string
	for _, row := range rows {
		if row[0] == "credit" {
			credits = append(credits, row[6]+":"+row[len(row)-1])
		}
	}
	require.Equal(t, strings.Join(credits, " "), secondDay)
	require.Equal(t, payer.listReturnWarnings(), "third-member:unknown_original part: "+secondDay)
	require.Equal(t, strings.Count(payer.downloadChecked("/v1/statements/current?format=camt.053"), "return_warning "), 6)
	require.Equal(t, strings.Count(payer.downloadChecked("/v1/stream/page?incoming=true&format=pacs.008"), "return_warning"), 2*7)
}

func TestLedgerRefusesARepeatedReturn(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	position := payer.requireSettled(newPayment("p", "1"))
	cluster.signReturn(1, "first", 100, position, "p", 0)
	cluster.signReturn(1, "repeated", 100, position, "p", 0)
	balance := payer.getBalance(getAccountID(0))
	knownbug.ExpectFailure(t, "W2007", func(t testing.TB) { require.Equal(t, balance, "10000000.00") })
}

func TestReturnsOfAGatewayHaveNoWarning(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, payee, sent := cluster.startPayer(), cluster.startGateway(1), newPayment("p", "1")
	sent.Reference = "private"
	position := payer.requireSettled(sent)
	for _, returnID := range []string{"first", "second"} {
		original := &api.Original{Sequence: position.Sequence, Index: &position.Index}
		payee.requireSettled(api.Payment{Purpose: "return", ID: returnID, Amount: "0.50", Reference: "private", Original: original})
	}
	require.Equal(t, payer.listReturnWarnings(), "first: second:")
}

func TestReturnOfAnOfflineOriginalIsDeliveredAsUnchecked(t *testing.T) {
	cluster := newScriptedCluster(t)
	original := cluster.executeAsEarlierGateway(0, newTransfer("p"))
	position := api.Position{Sequence: protocol.Sequence(original.Sequence), Index: original.Index}
	cluster.signReturn(1, "r", 1, position, "p", 0)
	cluster.missingSequence.Store(original.Sequence)
	payer := cluster.startGateway(0)
	path := fmt.Sprintf("/v1/stream/page?incoming=true&from_sequence=%d&fingerprint=%x", original.Sequence+1, cluster.directories[0].Cluster.ToProtocol().ClusterID[:])
	require.Equal(t, callEndpoint[api.StreamPage](payer, http.MethodGet, path, nil, http.StatusOK).Payments[0].ReturnWarning, api.ReturnUnchecked)
	cluster.missingSequence.Store(0)
	require.Equal(t, payer.listReturnWarnings(), "r:")
}

func TestReturnThatAPredecessorReceivedIsUnchecked(t *testing.T) {
	cluster := newScriptedCluster(t)
	former := cluster.startPayer()
	position := former.requireSettled(newPayment("p", "1"))
	_, end := former.readStream("incoming=true")
	cluster.signReturn(1, "r", 101, position, "p", 0)
	successor := cluster.startSuccessor()
	// The message names the cursor of the former member last.
	failure := successor.client.Call(t.Context(), http.MethodGet, "/v1/stream/page?incoming=true&cursor="+end.Cursor, nil, nil)
	_, choice, _ := strings.Cut(failure.Error(), ", or ")
	page := callEndpoint[api.StreamPage](successor, http.MethodGet, "/v1/stream/page?incoming=true&cursor="+strings.Fields(choice)[0], nil, http.StatusOK)
	require.Equal(t, page.Payments[0].ReturnWarning, api.ReturnUnchecked)
}

func TestReturnToAnotherAccountOfThePayerHasAWarning(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, sent := cluster.startPayer(), newPayment("p", "1")
	sent.Debtor = getAccountID(replicaCount)
	cluster.signReturn(1, "r", 100, payer.requireSettled(sent), "p", 0)
	require.Equal(t, payer.listReturnWarnings(), "r:unknown_original")
}

func TestReturnToAnotherCustomerOfThePayerHasAWarning(t *testing.T) {
	cluster := newScriptedCluster(t)
	bank, payee := cluster.startBankWithSettlementIBAN(germanIBAN), cluster.startPayer()
	customer := payment.NewIBAN("DE", "370400440000000001")
	payee.requireSettled(api.Payment{ID: "funds", Debtor: getAccountID(0), Creditor: germanIBAN, Amount: "5"})
	position := bank.requireSettled(api.Payment{ID: "p", Debtor: customer, Creditor: getAccountID(0), Amount: "5"})
	payee.requireOutcomes("settled", newReturn("gateway", "1", api.Original{ID: "p"}))
	payee.stop()
	// A payee that cannot read the IBAN signs the bank code or, in v0.5.0, an IBAN of zeros.
	for _, creditor := range []string{germanBankCode, payment.NewIBAN("DE", "370400440000000000"), payment.NewIBAN("DE", "370400440000000002")} {
		encoded, err := payment.AppendTransfer(nil, payment.Transfer{
			Purpose: payment.PurposeReturn, ID: creditor[len(creditor)-2:], Debtor: getAccountID(0), Creditor: creditor, Amount: 1, HasCreditorMember: true, CreditorMember: 1,
			InstructionID: "digest",
			Original:      payment.Original{Sequence: uint64(position.Sequence), Index: position.Index, Member: 1, ID: "p", Amount: 500},
		})
		require.NoError(t, err)
		var hidden payment.Instruction
		require.NoError(t, hidden.Decode(encoded))
		hidden.HideAccounts(false, true)
		sealed, err := payee.gateway.keyring.AppendSealed(nil, &hidden.Fields, 1)
		require.NoError(t, err)
		cluster.executeEncodedAsEarlierGateway(0, sealed)
	}
	require.Equal(t, bank.listReturnWarnings(), "funds: gateway: 44: 00: 02:unknown_original")
}
