package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

const statementHeader = "entry,date,currency,balance,amount,purpose,id,sequence,index,time,debtor,creditor,debtor_member,creditor_member," +
	"reference,uetr,end_to_end_id,original_id,original_position,expires_at," + detailHeader + ",return_warning"

func listColumn(rows [][]string, columnIndex int) string {
	var fields []string
	for _, row := range rows {
		fields = append(fields, row[columnIndex])
	}
	return strings.Join(fields, " ")
}

func TestStatementAndExportOfAClosedDayAgreeAcrossSources(t *testing.T) {
	c := startGovernedCluster(t, 0)
	// Each vote moves the close into the past, so the next day begins at once. Neither day ends by itself within hours.
	beginNextDay := func(closeTime string, hoursAhead int) {
		c.decideProposal(fmt.Sprintf("motion close-time %s XXX%+d", closeTime, -hoursAhead), 0, 1, 2)
	}
	hoursAhead := 24 - time.Now().UTC().Hour()
	beginNextDay("24:00", hoursAhead+1)
	c.submitPayment(0, "first", 0, 1)
	c.submitPayment(1, "second", 1, 2)
	c.submitPayment(2, "foreign", 2, 3)
	beginNextDay("00:01", hoursAhead+1)
	c.submitPayment(0, "tomorrow", 0, 1)
	current := parseRows(t, c.runCommand(1, "statement --date current"), statementHeader)
	today, err := payment.ParseDate(current[0][1])
	require.NoError(t, err)
	statementLine, exportLine := "statement --date "+(today-1).String(), "export payments --date "+(today-1).String()

	statement, export := c.runCommand(1, statementLine), c.runCommand(1, exportLine)
	require.Equal(t, listColumn(parseRows(t, statement, statementHeader), 0), "opening_balance credit debit closing_balance")
	require.Equal(t, listColumn(parseRows(t, statement, statementHeader), 6), " first second ")
	exported := parseRows(t, export, paymentHeader)
	require.Equal(t, listColumn(exported, 3)+";"+listColumn(exported, 10)+";"+listColumn(exported, 11), "first second foreign;0 1 2;1 2 3")
	requireContains(t, statement, fmt.Sprintf(",first,%s,%s,%s,", exported[0][0], exported[0][1], exported[0][9]))
	rangeLine := fmt.Sprintf("export payments --from-sequence %s --to-sequence %[1]s", exported[1][0])
	ranged := c.runCommand(1, rangeLine)
	require.Equal(t, listColumn(parseRows(t, ranged, paymentHeader), 3), "second")
	requireFailure(t, "the latest business day is "+today.String(), c.getArguments(1, "statement --date 2100-01-01")...)
	requireFailure(t, "--to-sequence is 4, expected at least 5", c.getArguments(1, "export payments --from-sequence 5 --to-sequence 4")...)

	round := 0
	require.WaitUntil(t, testTimeout, "the day is pruned", func() bool {
		round++
		c.runCommand(0, "submit "+newPaymentFile(t, fmt.Sprint(round, "-"), 1000, longestReference).path)
		c.runCommand(1, "archive")
		c.runCommand(1, "prune --keep-gib 0")
		store, _, err := storage.OpenReadOnly(storage.NewDirectory(loadTestDirectory(t, c.getPath(1)).GetStorePath()),
			storage.Identity{ClusterID: c.Config.ToProtocol().ClusterID, Replica: 1})
		sequence, _ := strconv.ParseUint(exported[1][0], 10, 64)
		return err == nil && store.ListPrunedRanges().Contains(protocol.Sequence(sequence))
	})
	require.Equal(t, c.runCommand(1, statementLine), statement)
	require.Equal(t, c.runCommand(1, statementLine+" --archive-only"), statement)
	require.NoError(t, c.Stop(1))
	for line, expected := range map[string]string{statementLine: statement, exportLine: export, rangeLine: ranged} {
		require.Equal(t, c.runCommand(1, line+" --offline"), expected)
	}
}

func TestPayeeGetsAReceiptWithAScopedToken(t *testing.T) {
	c := startGovernedCluster(t, 0)
	require.Equal(t, listColumn(parseRows(t, c.runCommand(1, "statement --date current"), statementHeader), 0), "opening_balance provisional_closing_balance")
	c.submitPayment(0, "invoice", 0, 1)
	paid := parseRows(t, c.runCommand(0, "export payments"), paymentHeader)[0]
	tokenPath := writeTemporaryFile(t, c.runCommand(1, "tokens create --scopes read-own accounting"))
	line := fmt.Sprintf("receipt get --position %s-%s --token-file ", paid[0], paid[1])
	document := writeTemporaryFile(t, c.runCommand(1, line+tokenPath))
	requireContains(t, requireSuccess(t, "receipt", "verify", "--cluster", c.getPath(1, config.ClusterFileName), document), `payment "invoice" of member 0`)

	c.runCommand(1, line+writeTemporaryFile(t, c.runCommand(1, "tokens rotate accounting")))
	requireFailure(t, "unauthorized", c.getArguments(1, line+tokenPath)...)
	c.runCommand(1, "tokens revoke gateway.token")
	require.Equal(t, strings.Join(strings.Fields(strings.SplitN(c.runCommand(1, "tokens list"), "\n", 2)[1]), " "), "accounting read-own - - - - -")
}

func TestNodeExample(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not installed")
	}
	c := startGovernedCluster(t, 0)
	clusterPath := filepath.Join(c.Directory, config.ClusterFileName)
	token := strings.TrimSpace(c.runCommand(0, "tokens create --scopes pay,read-own example"))
	c.submitPayment(1, "incoming", 1, 0)
	for range 2 {
		requireContains(t, runProgram(t, "env", "VIEWSYNC_TOKEN="+token, "node", filepath.Join(examplesPath, "node/reconcile.mjs"), clusterPath, "http://"+c.Config.Replicas[0].GatewayAddress),
			"The stream delivered node-1", "The receipt proves node-1: 12.50 EUR settled", "to 24999999988.50 EUR")
		// The next receipt needs an epoch proof.
		c.runCommand(0, "keys rotate")
		c.waitForVoters(0, 1, 2, 3)
	}
	verifier, document := filepath.Join(examplesPath, "node/receipt.mjs"), c.runCommand(0, "receipt get node-1")
	requireContains(t, runProgram(t, "node", verifier, clusterPath, writeTemporaryFile(t, document)), "Valid")
	target, err := filepath.Abs(verifier)
	link := filepath.Join(t.TempDir(), "verifier.mjs")
	require.NoError(t, errors.Join(err, os.Symlink(target, link)))
	requireContains(t, runProgram(t, "node", link, clusterPath, writeTemporaryFile(t, document)), "Valid")
	c.decideProposal("motion settlement-agent 0", 0, 1, 2)
	member, err := paymentclient.Open(c.getPath(0))
	require.NoError(t, err)
	defer member.Close()
	ctx, account := newTestContext(t), payment.GenerateAccount(1, 4).ID
	_, returnError := member.ReturnPayment(ctx, payment.Return{ID: "return", Amount: 25, Reason: "AC04", Original: payment.Selector{Member: 1, HasMember: true, ID: "incoming"}})
	_, fundingError := member.FundAccount(ctx, payment.Transfer{ID: "funding", Creditor: account, Amount: 1})
	_, defundingError := member.DefundAccount(ctx, payment.Transfer{ID: "defunding", Debtor: account, Amount: 1 << 50})
	require.NoError(t, errors.Join(returnError, fundingError, defundingError))
	for purpose, expected := range map[string]string{"return": "AC04", "funding": "settled", "defunding": "insufficient_funds"} {
		path := writeTemporaryFile(t, c.runCommand(0, "receipt get "+purpose))
		requireContains(t, runProgram(t, "node", verifier, clusterPath, path), `"purpose":"`+purpose, expected)
	}
	for _, edit := range [][2]string{
		{`"12.50"`, `"12.51"`}, {`"amount"`, `"amount": "99.00", "amount"`}, {`"version"`, `"note": "", "version"`}, {`"epoch": 2`, `"epoch": 1`},
		{`"entry": "00`, `"entry": "01`}, {"[\n    \"00", "[\n    \"01"},
	} {
		tampered := writeTemporaryFile(t, strings.Replace(document, edit[0], edit[1], 1))
		for _, path := range []string{verifier, link} {
			if exec.CommandContext(t.Context(), "node", path, clusterPath, tampered).Run() == nil {
				t.Errorf("the receipt passes %s with %s in place of %s", path, edit[1], edit[0])
			}
		}
	}
}

func TestStatementAndExportReachTheReplicaWhereItListens(t *testing.T) {
	c := startGovernedCluster(t, 0)
	c.submitPayment(0, "invoice", 0, 1)
	require.NoError(t, c.Stop(1))
	settings := fmt.Appendf(nil, "[listen]\nclient = '127.0.0.1:%d'\n", reserveBasePort(t, 1))
	require.NoError(t, errors.Join(os.WriteFile(c.getPath(1, config.SettingsFileName), settings, 0o600), c.Start(1)))
	c.waitForVoters(0, 1, 2, 3)
	requireContains(t, c.runCommand(1, "statement --date current"), ",invoice,")
	// A NAT router may also drop what is sent to its public address from inside.
	silent, err := net.Listen("tcp", c.Config.Replicas[1].ClientAddress)
	require.NoError(t, err)
	defer silent.Close()
	requireContains(t, c.runCommand(1, "export payments"), ",invoice,")
}

func TestIndexIsRebuiltAfterALostDisk(t *testing.T) {
	c := startGovernedCluster(t, 0)
	c.submitPayment(0, "invoice", 0, 1)
	// These payments lead to a snapshot, so the replica does not execute the first block again.
	c.runCommand(0, "submit "+newPaymentFile(t, "row-", 5000, longestReference).path)
	_, err := c.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	expected := c.runCommand(1, "statement --date current")
	// The index of incoming payments would fill the index for statements too.
	require.NoError(t, os.WriteFile(c.getPath(1, config.SettingsFileName), []byte("[gateway]\ndefer_incoming_index = true\n"), 0o600))
	require.NoError(t, errors.Join(c.Stop(1), os.RemoveAll(c.getPath(1, "data")), c.Start(1)))
	require.WaitUntil(t, testTimeout, "the index holds the first payment", func() bool {
		paths, _ := filepath.Glob(c.getPath(1, "data", "statement-index.v3", "incoming", "*"))
		return slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path)
			return strings.Contains(string(content), "invoice")
		})
	})
	require.Equal(t, c.runCommand(1, "statement --date current") == expected, true)
}

func TestOpenSelectionNeedsAQuorumOrFailsOffline(t *testing.T) {
	c := startGovernedCluster(t, 0)
	c.submitPayment(0, "invoice", 0, 1)
	today := parseRows(t, c.runCommand(1, "statement --date current"), statementHeader)[0][1]
	rangeLine := "export payments --to-sequence " + parseRows(t, c.runCommand(1, "export payments"), paymentHeader)[0][0]
	require.NoError(t, c.Stop(2, 3))
	requireContains(t, c.runCommand(1, rangeLine), ",invoice,")
	for _, line := range []string{"statement --date current", "export payments", "export accounts"} {
		requireFailure(t, "quorum", c.getArguments(1, line+" --timeout 2s")...)
	}
	require.NoError(t, c.Stop(1))
	requireContains(t, c.runCommand(1, rangeLine+" --offline"), ",invoice,")
	for _, selection := range []string{"--date " + today, "--to-sequence 1000000"} {
		requireFailure(t, "before the end of the selection", c.getArguments(1, "export payments --offline "+selection)...)
	}
}
