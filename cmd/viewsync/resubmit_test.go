package main

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

func TestOwnRowsOfAnExportRepeatAndNoOtherOutputPays(t *testing.T) {
	c, ctx := startGovernedCluster(t, 0), newTestContext(t)
	c.decideProposal("motion settlement-agent 0", 0, 1, 2)
	c.submitPayment(1, "incoming", 1, 0)
	member, err := paymentclient.Open(c.getPath(0))
	require.NoError(t, err)
	defer member.Close()
	day, err := member.GetCurrentDay(ctx)
	require.NoError(t, err)
	debtor, creditor := payment.GenerateAccount(0, 4).ID, payment.GenerateAccount(1, 4).ID
	_, paymentError := member.PayBatch(ctx, []payment.Transfer{
		{ID: "007", Debtor: debtor, Creditor: creditor, Amount: 1},
		{ID: "#007", Debtor: strings.ToLower(debtor), Creditor: creditor, Amount: 2, Reference: ` =1+1;"ü", `},
		{ID: "1E+5", Debtor: debtor, Creditor: creditor, Amount: -3},
		{ID: "wrong member", Debtor: debtor, Creditor: creditor, Amount: 4, CreditorMember: 2, HasCreditorMember: true},
		{
			ID: "every field", Debtor: debtor, Creditor: creditor, Amount: 5, Date: day.Date, UETR: "8a562c67-ca16-48ba-b074-65581be6f011",
			EndToEndID: "e", InstructionID: "i", TransactionID: "t", CreditorMember: 1, HasCreditorMember: true,
		},
	})
	_, returnError := member.ReturnPayment(ctx, payment.Return{ID: "return", Amount: 25, Reason: "AC04", Original: payment.Selector{ID: "incoming"}})
	_, fundingError := member.FundAccount(ctx, payment.Transfer{ID: "funding", Creditor: creditor, Amount: 1})
	require.NoError(t, errors.Join(paymentError, returnError, fundingError))
	getOutput := func(line string) string {
		_, err := c.WaitForAgreement(ctx)
		require.NoError(t, err)
		return c.runCommand(0, line)
	}
	export := getOutput("export payments")
	lines := strings.SplitAfter(export, "\n")
	ownRows := lines[0] + strings.Join(lines[2:], "")

	exported, outcomes := parseRows(t, ownRows, paymentHeader), parseRows(t, c.runCommand(0, "submit "+writeTemporaryFile(t, ownRows)), outcomeHeader)
	require.Equal(t, listColumn(outcomes, 6), "true true true true true true true")
	for outcomeColumn, exportColumn := range []int{3, 7, 8, 0, 1, 9} {
		require.Equal(t, listColumn(outcomes, outcomeColumn), listColumn(exported, exportColumn))
	}
	for _, test := range []struct {
		member            int
		content, expected string
	}{
		{0, export, `line 2: member is "1", but member 0 submits`},
		{1, ownRows, `line 2: member is "0", but member 1 submits`},
		{0, strings.Replace(ownRows, ",007,", ",7,", 1), "line 2: checksum does not match"},
		{0, strings.Replace(ownRows, ","+day.Date.String()+",", ",,", 1), "line 6: checksum does not match"},
		{0, getOutput("statement --date current"), "is a statement"},
		{0, getOutput("statement --date current --format camt.053"), "BkToCstmrStmt is not a pacs.008"},
	} {
		requireFailure(t, test.expected, c.getArguments(test.member, "submit "+writeTemporaryFile(t, test.content))...)
	}
	otherCluster := t.TempDir()
	requireSuccess(t, "init", "--dir", otherCluster, "--replicas", "4", "--ignore-column", "note", "--accounts", writeTemporaryFile(t, "account,member,balance,note\na,0,1,x\n"))
	requireFailure(t, "is from another cluster", "submit", "--dir", config.GetReplicaPath(otherCluster, 0),
		"--gateway", "http://"+c.Config.Replicas[0].GatewayAddress, writeTemporaryFile(t, ownRows))
	require.Equal(t, getOutput("export payments"), export)

	// This ID is not used up, so its row would pay tomorrow.
	_, err = member.Pay(ctx, payment.Transfer{ID: "future", Debtor: debtor, Creditor: creditor, Amount: 1, Date: day.Date + 2})
	require.NoError(t, err)
	require.Equal(t, getOutput("export payments"), export)
	// Release v0.4.0 exported such a row without a checksum.
	rowWithoutChecksum := regexp.MustCompile(`v1-[0-9a-f]+`).ReplaceAllString(lines[2], "")
	requireFailure(t, "line 2: checksum is empty", c.getArguments(0, "submit "+writeTemporaryFile(t, lines[0]+rowWithoutChecksum))...)
}

func TestSubmitStaysUnderTheBodyLimitOfAProxy(t *testing.T) {
	const maxBodySize, maxRefusalCount = 100 << 10, 6
	cluster := startCluster(t, 4)
	var refusalCount atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.Config.Replicas[0].GatewayAddress})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength <= maxBodySize {
			forwarder.ServeHTTP(writer, request)
			return
		}
		refusalCount.Add(1)
		_, _ = io.Copy(io.Discard, request.Body)
		http.Error(writer, "<html>Request Entity Too Large</html>", http.StatusRequestEntityTooLarge)
	}))
	defer proxy.Close()
	file, directory := newPaymentFile(t, "row-", 25_000, "Invoice"), config.GetReplicaPath(cluster.Directory, 0)
	output := requireSuccess(t, "submit", "--dir", directory, "--gateway", proxy.URL, file.path)
	_, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	file.checkExports(t, directory, output)
	if actual := refusalCount.Load(); actual > maxRefusalCount {
		t.Errorf("the proxy refused %d bodies, expected at most %d", actual, maxRefusalCount)
	}
}
