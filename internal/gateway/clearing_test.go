package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// newIncomingPayment returns a payment of 10.00 from member payer to member 0.
func newIncomingPayment(id string, payer int) api.Payment {
	return api.Payment{ID: id, Debtor: getAccountID(payer), Creditor: getAccountID(0), Amount: "10"}
}

func newReturn(id, amount string, original api.Original) api.Payment {
	return api.Payment{Purpose: "return", ID: id, Amount: amount, Original: &original, ReturnReason: "AC04"}
}

func selectPosition(position api.Position) api.Original {
	return api.Original{Sequence: position.Sequence, Index: &position.Index}
}

func (c *scriptedCluster) nameAgent(member string) {
	c.ledger.ApplyMotion(application.Context{Sequence: uint64(c.chain.GetLastSequence()) + 1, Time: c.chain.GetTime()}, []string{"settlement-agent", member})
}

func TestReturnsNeverExceedTheOriginalAcrossFailoverAndALostOutbox(t *testing.T) {
	cluster := newScriptedCluster(t)
	position := cluster.startGateway(1).requireSettled(newIncomingPayment("p", 1))
	byPosition, byID := selectPosition(position), api.Original{ID: "p"}
	first := cluster.startPayer()
	fromForeignAccount := newReturn("foreign", "9", byID)
	fromForeignAccount.Debtor = getAccountID(2)
	first.requireOutcomes("not_authorized settled return_exceeds_original repeated",
		fromForeignAccount, newReturn("a", "3", byPosition), newReturn("b", "7.01", byID), newReturn("a", "3", byID))
	linked := callEndpoint[api.OrderedPayment](first, http.MethodGet, "/v1/payments/a", nil, http.StatusOK)
	require.Equal(t, fmt.Sprint(linked.Purpose, linked.Original.Sequence, linked.Original.ID, *linked.Original.Member, linked.ReturnReason), fmt.Sprint("return", position.Sequence, "p1AC04"))

	cluster.treatPayments(executeWithoutReply)
	first.requireError(http.MethodPost, "/v1/payments?timeout_ms=2000", newReturn("c", "4", byPosition), http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "")
	first.stop()
	cluster.setScript(nil)
	second := cluster.startStandby(2)
	second.requireOutcomes("return_exceeds_original repeated settled", newReturn("d", "3.01", byID), newReturn("c", "4", byID), newReturn("d", "1", byID))
	second.stop()

	require.NoError(t, os.RemoveAll(cluster.directories[0].GetDataPath()))
	gateways := []*caller{cluster.startGateway(0), cluster.startStandby(3)}
	var group sync.WaitGroup
	for index := range 40 {
		group.Go(func() {
			if _, err := gateways[index%2].client.SubmitPayment(t.Context(), newReturn(fmt.Sprint("e", index), "0.25", byPosition)); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	cluster.requireTotalPaid(0)
}

func TestOnlyOneReceivedPaymentCanBeAnOriginal(t *testing.T) {
	const uetr = "8A562C67-CA16-48BA-B074-65581BE6F011"
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startGateway(0), cluster.startGateway(1)
	tracked, excessive := newIncomingPayment("p", 1), newIncomingPayment("rejected", 1)
	tracked.UETR, excessive.Amount = uetr, "99999999"
	payer.requireSettled(tracked)
	rejected, sent := payer.submitPayment(excessive, http.StatusOK), payee.requireSettled(newPayment("sent", "1"))
	returned := payee.requireSettled(newReturn("a", "1", api.Original{ID: "p"}))
	for _, original := range []api.Original{
		selectPosition(*rejected.Position), selectPosition(sent), selectPosition(sent.GetNext()), selectPosition(api.Position{Sequence: 1 << 40}),
		{ID: "rejected"}, {ID: "sent"}, {ID: "p", Amount: "11"}, {ID: "other", UETR: uetr},
	} {
		payee.requireOutcomes("unknown_original", newReturn("b", "1", original))
	}
	payer.requireOutcomes("unknown_original", newReturn("b", "1", selectPosition(returned)))

	cluster.startGateway(2).requireSettled(newIncomingPayment("p", 2))
	payee.requireOutcomes("ambiguous_original repeated settled settled", newReturn("b", "1", api.Original{ID: "p"}),
		newReturn("a", "1", api.Original{ID: "p"}), newReturn("b", "1", api.Original{UETR: uetr}), newReturn("c", "10", api.Original{ID: "p", Member: new(protocol.MemberID(2))}))
	for expected, body := range map[string]string{
		"original needs":          `{"purpose":"return","id":"x","amount":"1"}`,
		"only one of sequence":    `{"purpose":"return","id":"x","amount":"1","original":{"sequence":3}}`,
		"which takes only":        `{"purpose":"return","id":"x","amount":"1","creditor":"y","original":{"id":"p"}}`,
		"purpose is not return":   `{"id":"x","amount":"1","debtor":"x","creditor":"y","original":{"id":"p"}}`,
		"purpose is not payment,": `{"purpose":"refund","id":"x","amount":"1","debtor":"x","creditor":"y"}`,
		"go to /v1/liquidity":     `{"purpose":"funding","id":"x","amount":"1","creditor":"y"}`,
	} {
		payee.requireError(http.MethodPost, "/v1/payments", body, http.StatusBadRequest, api.CodeInvalidRequest, expected)
	}
}

func TestReturnAfterTheWindowPaysNothingAndIsNeverRejected(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee := cluster.startGateway(0)
	original := selectPosition(cluster.startGateway(1).requireSettled(newIncomingPayment("p", 1)))
	payee.requireOutcomes("settled", newReturn("a", "6", original))
	cluster.advanceDays(windowDays)
	payee.requireOutcomes("return_exceeds_original repeated", newReturn("b", "6", original), newReturn("a", "6", api.Original{ID: "p"}))
	cluster.advanceDays(1)
	payee.waitUntilReady()
	payee.requireOutcomes("repeated expired_date repeated", newReturn("a", "6", original), newReturn("b", "6", original), newReturn("a", "6", api.Original{ID: "p"}))
	cluster.requireTotalPaid(-400)
}

func TestFundingExecutesOnceAcrossALostOutbox(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.nameAgent("0")
	for attempt := range 2 {
		gateway, agent := cluster.startGateway(0), cluster.openPaymentClient()
		funded, err := agent.FundAccount(t.Context(), payment.Transfer{ID: "in", Creditor: getAccountID(1), Amount: 500})
		require.NoError(t, err)
		defunded, err := agent.DefundAccount(t.Context(), payment.Transfer{ID: "out", Debtor: getAccountID(1), Amount: 200})
		require.NoError(t, err)
		require.Equal(t, funded.Repeated && defunded.Repeated, attempt == 1)
		gateway.requireOutcomes("duplicate_id", newPayment("in", "5"))
		gateway.stop()
		cluster.removeOutbox()
	}
	cluster.requireTotalPaid(300)
	credits := callEndpoint[api.StreamPage](cluster.startGateway(1), http.MethodGet, "/v1/stream/page?incoming=true", nil, http.StatusOK).Payments
	require.Equal(t, fmt.Sprint(len(credits), credits[0].Purpose), "1funding")
}

func TestFundingWithAnIDBeyondASCIIExecutesOnce(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.nameAgent("0")
	agent := cluster.startGateway(0)
	funding := api.Payment{ID: "überweisung", Purpose: "funding", Creditor: getAccountID(1), Amount: "1"}
	for _, expected := range []string{"settled", "repeated"} {
		require.Equal(t, classifyOutcome(new(callEndpoint[api.Outcome](agent, http.MethodPost, api.LiquidityPath, funding, http.StatusOK))), expected)
	}
	cluster.requireTotalPaid(100)
}

func TestOwnerBlocksUnblocksAndClosesAnAccount(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, owner, path := cluster.startGateway(0), cluster.openPaymentClient(), api.GetAccountStatusPath(getAccountID(0))
	require.NoError(t, owner.SetAccountStatus(t.Context(), getAccountID(0), payment.AccountDebitsBlocked))
	status, err := owner.GetAccountStatus(t.Context(), getAccountID(0))
	require.NoError(t, err)
	require.Equal(t, status, payment.AccountDebitsBlocked)
	gateway.requireOutcomes("account_blocked", newPayment("a", "1"))
	gateway.requireError(http.MethodPut, path, `{"status":"frozen"}`, http.StatusBadRequest, api.CodeInvalidRequest, "debits_blocked")
	require.Equal(t, gateway.sendStatusChange(getAccountID(0), newStatusChange("closed")), "account_not_empty")
	gateway.requireError(http.MethodPut, api.GetAccountStatusPath(getAccountID(1)), `{"status":"blocked"}`, http.StatusForbidden, "not_authorized", "")
	require.Equal(t, gateway.sendStatusChange(getAccountID(0), newStatusChange("open")), "open")
	gateway.requireSettled(newPayment("b", "10000000"))
	require.Equal(t, gateway.sendStatusChange(getAccountID(0), newStatusChange("closed")), "closed")
	gateway.requireError(http.MethodPost, "/v1/accounts", api.AccountRequest{Account: getAccountID(0)}, http.StatusConflict, "account_closed", "")
}

func TestDayReportProvesEveryFieldOffline(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	gateway.requireSettled(newPayment("a", "2.50"))
	cluster.startGateway(1).requireSettled(newIncomingPayment("b", 1))
	member := cluster.openPaymentClient()
	current, err := member.GetCurrentDay(t.Context())
	require.NoError(t, err)
	today := current.Date
	gateway.requireError(http.MethodGet, api.GetDayPath(today), nil, http.StatusConflict, api.CodeDayNotClosed, today.String())
	gateway.requireError(http.MethodGet, api.GetDayPath(today-1), nil, http.StatusNotFound, api.CodeNotFound, "before the first")
	verifyText := func(text []byte) error {
		report, err := paymentclient.ReadDayReport(bytes.NewReader(text))
		if err == nil {
			_, err = paymentclient.VerifyDayReport(cluster.directories[0].Cluster, report)
		}
		return err
	}
	cluster.advanceDays(2)
	report, err := member.GetDayReport(t.Context(), today)
	require.NoError(t, err)
	idle := callEndpoint[paymentclient.DayReport](gateway, http.MethodGet, api.GetDayPath(today+1), nil, http.StatusOK)
	require.Equal(t, report.Day.Members[0].Counterparties[0].Net+report.Day.Members[1].Net+idle.Day.Members[0].Net, "7.50-7.500.00")
	text, err := json.Marshal(report)
	require.NoError(t, err)
	require.NoError(t, verifyText(text))
	for _, change := range [][2]string{{`"-7.50"`, `"-7.00"`}, {today.String(), (today + 1).String()}, {report.Data, idle.Data}, {report.Data, report.Data + "00"}} {
		if verifyText(bytes.Replace(text, []byte(change[0]), []byte(change[1]), 1)) == nil {
			t.Errorf("the report is valid with %s in place of %s", change[1], change[0])
		}
	}
	report.Day, report.Data = idle.Day, idle.Data
	_, err = paymentclient.VerifyDayReport(cluster.directories[0].Cluster, report)
	require.ErrorContains(t, err, "do not attest")
}

func TestNewAgentNeverRepeatsATransferOfItsPredecessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	predecessor, successor := cluster.startGateway(0), cluster.startGateway(2)
	transfers := []api.Payment{
		{Purpose: "funding", ID: "in", Creditor: getAccountID(1), Amount: "5"}, {Purpose: "defunding", ID: "out", Debtor: getAccountID(1), Amount: "2"},
	}
	for _, transfer := range transfers {
		cluster.nameAgent("0")
		first := callEndpoint[api.Outcome](predecessor, http.MethodPost, api.LiquidityPath, transfer, http.StatusOK)
		cluster.nameAgent("2")
		second := callEndpoint[api.Outcome](successor, http.MethodPost, api.LiquidityPath, transfer, http.StatusOK)
		require.Equal(t, fmt.Sprint(second.Status, second.Repeated, *second.Position, second.Time, *second.CreditorMember),
			fmt.Sprint("settled", true, *first.Position, first.Time, 1))
		transfer.Amount = "1"
		require.Equal(t, callEndpoint[api.Outcome](successor, http.MethodPost, api.LiquidityPath, transfer, http.StatusConflict).Reason, "duplicate_id")
	}
	cluster.requireTotalPaid(300)
}

func TestPaymentIsReturnedByIDOnTheLastBusinessDay(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.chain.SetTime(time.Unix(0, 0).UTC().AddDate(0, 0, int(payment.CurrentDay)))
	cluster.startGateway(1).requireSettled(newIncomingPayment("p", 1))
	cluster.startGateway(0).requireSettled(newReturn("a", "1", api.Original{ID: "p"}))
}
