package main

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// Member m owns the generated account m.
const agentMember, payerMember, payeeMember = 0, 2, 3

var euro = payment.Currency{Code: "EUR", Exponent: 2}

// clearingCluster is a running cluster with short business days.
type clearingCluster struct {
	governedCluster
	client *client.Client
}

func startClearingCluster(t *testing.T, replicaCount int, dayLength time.Duration) clearingCluster {
	t.Parallel()
	options, rules := newTestInitOptions(replicaCount), ledgerconfig.NewOptions()
	rules.DuplicateWindowDays = 366
	require.NoError(t, rules.Apply(&options.ClusterOptions, replicaCount))
	require.NoError(t, ledgerconfig.SelectShortDays(&options.ClusterOptions, dayLength, time.Now()))
	c := governedCluster{createClusterWithOptions(t, options, 0), t}
	require.NoError(t, c.Start(c.ListIDs()...))
	c.waitForVoters(c.ListIDs()...)
	opened, err := client.Open(c.getPath(0))
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return clearingCluster{c, opened}
}

func (c clearingCluster) getAccountID(index int) string {
	return payment.GenerateAccount(index, len(c.Config.Replicas)).ID
}

func (c clearingCluster) getToday() payment.Date {
	var current api.CurrentDay
	require.NoError(c.t, json.Unmarshal([]byte(c.runCommand(agentMember, "day current")), &current))
	return current.Date
}

// waitForClose orders nothing.
func (c clearingCluster) waitForClose(date payment.Date) {
	for ctx := newTestContext(c.t); ; time.Sleep(50 * time.Millisecond) {
		answer, err := c.client.QueryApplication(ctx, payment.AppendQueryDay(nil, date))
		require.NoError(c.t, err)
		if day, err := payment.DecodeDay(answer); err == nil && day.IsClosed {
			return
		}
	}
}

// runOperations funds, pays, returns, blocks and defunds, under IDs that begin with prefix.
func (c clearingCluster) runOperations(prefix string) {
	t, account := c.t, c.getAccountID(payeeMember)
	for _, isRepeated := range []bool{false, true} {
		requireContains(t, c.runCommand(agentMember, "liquidity fund --id "+prefix+"-in "+account+" 1000"), fmt.Sprint(`"repeated": `, isRepeated))
	}
	requireContains(t, c.submitPayment(payerMember, prefix, payerMember, payeeMember), "settled")
	returnLine := "return --original-id " + prefix + " --reason AC04 --id " + prefix
	c.runCommand(payeeMember, returnLine+"-a 0.40")
	requireContains(t, c.runCommand(payeeMember, "submit "+writeTemporaryFile(t, fmt.Sprintf(`<PmtRtr><GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr>
<TxInf><RtrId>%s-b</RtrId><OrgnlTxId>%[1]s</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy="EUR">0.60</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>`, prefix))), "-b,settled")
	requireContains(t, runViewsync(t, c.getArguments(payeeMember, returnLine+"-c 0.01")...).stderr, "return_exceeds_original")
	requireContains(t, c.runCommand(payeeMember, "accounts block --only-credits "+account), "credits_blocked")
	requireContains(t, c.submitPayment(payerMember, prefix+"-blocked", payerMember, payeeMember), "account_blocked")
	c.runCommand(agentMember, "liquidity defund --id "+prefix+"-out "+account+" 250")
	c.runCommand(payeeMember, "accounts unblock "+account)
}

// replayLog stops every replica, runs the checker and starts them again.
func (c clearingCluster) replayLog() *checker.LedgerState {
	_, err := c.WaitForAgreement(newTestContext(c.t))
	require.NoError(c.t, err)
	state := checkWithIndependentLedger(c.t, c.Cluster, c.ListIDs()...)
	require.NoError(c.t, c.Start(c.ListIDs()...))
	c.waitForVoters(c.ListIDs()...)
	return state
}

func (c clearingCluster) checkReport(member int, expected *payment.Day) {
	t, text := c.t, c.runCommand(member, "day get "+expected.Date.String())
	report, err := paymentclient.ReadDayReport(strings.NewReader(text))
	require.NoError(t, err)
	actual, err := paymentclient.VerifyDayReport(c.Config, report)
	require.NoError(t, err)
	// The retention of flows is only 35 s with the shortest days. Their digest remains.
	if !actual.HasFlows && c.getToday() > expected.Date+ledger.FlowRetentionDays {
		expected.HasFlows, expected.Flows = false, nil
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the report proves %+v, expected %+v", actual, expected)
	}
	if !expected.HasFlows {
		return
	}
	positions := map[string]int64{}
	for _, flow := range expected.Flows {
		for sign, pair := range map[int64][2]int{-1: {flow.Payer, flow.Payee}, 1: {flow.Payee, flow.Payer}} {
			positions[fmt.Sprint(pair[0], " ", pair[1])] += sign * flow.GetAmount().Int64()
			positions[fmt.Sprint(pair[0], " all")] += sign * flow.GetAmount().Int64()
		}
	}
	var sum int64
	for _, row := range parseRows(t, requireSuccess(t, "day", "verify", "--cluster", c.getPath(0, config.ClusterFileName), writeTemporaryFile(t, text)),
		"date,member,counterparty,sent_count,sent,received_count,received,net,opening_balance,funded,defunded,reassigned,closing_balance") {
		net, err := euro.ParseAmount(row[7])
		require.NoError(t, err)
		require.Equal(t, net, positions[row[1]+" "+row[2]])
		if delete(positions, row[1]+" "+row[2]); row[2] == "all" {
			sum += net
		}
	}
	require.Equal(t, sum, 0)
	require.Equal(t, len(positions), 0)
}

func (c clearingCluster) checkStatement(member int, day *payment.Day, transfers []checker.SettledTransfer) {
	balance := day.Members[member].Opening
	expected := []string{fmt.Sprintf("opening_balance,%s,EUR,%s,", day.Date, euro.FormatAmount(balance))}
	addRow := func(side string, change int64, transfer *checker.SettledTransfer) {
		balance += change
		expected = append(expected, fmt.Sprintf("%s,%s,EUR,%s,%s,%s,%s,%d,%d,", side, day.Date, euro.FormatAmount(balance),
			euro.FormatAmount(transfer.Amount), transfer.Purpose, transfer.ID, transfer.Sequence, transfer.Index))
	}
	for _, transfer := range transfers {
		if transfer.Day == day.Date && transfer.DebitedMember == member {
			addRow("debit", -transfer.Amount, &transfer)
		}
		if transfer.Day == day.Date && transfer.CreditedMember == member {
			addRow("credit", transfer.Amount, &transfer)
		}
	}
	expected = append(expected, fmt.Sprintf("closing_balance,%s,EUR,%s,", day.Date, euro.FormatAmount(day.Members[member].Closing)))
	actual := strings.Split(strings.TrimSpace(c.runCommand(member, "statement --date "+day.Date.String())), "\n")[1:]
	require.Equal(c.t, len(actual), len(expected))
	for index, row := range actual {
		if !strings.HasPrefix(row, expected[index]) {
			c.t.Fatalf("row %d of the statement of member %d is %q, expected it to begin with %q", index, member, row, expected[index])
		}
	}
}

func TestTwoBusinessDaysUnderLoadAgreeWithTheChecker(t *testing.T) {
	const replicaCount, awayID = 7, 6
	c := startClearingCluster(t, replicaCount, 6*time.Second)
	c.decideProposal(fmt.Sprint("motion settlement-agent ", agentMember), 0, 1, 2, 3, 4)
	result, err := localcluster.RunUnderLoad(newTestContext(t), newTestLoadOptions(c.Cluster), testRate, func(ctx context.Context) error {
		c.waitForClose(c.getToday())
		c.runOperations("first")
		c.Kill(awayID)
		firstDay := c.getToday()
		_, _, _, err := c.RestartLeader(ctx)
		require.NoError(t, err)
		c.waitForClose(firstDay)
		require.NoError(t, checkRejoin(ctx, t, c.Cluster, func() error { return c.Start(awayID) }, awayID))
		c.runOperations("second")
		c.waitForClose(c.getToday())
		return nil
	})
	require.NoError(t, err)
	require.NoError(t, result.Err())

	state := c.replayLog()
	var total, transferCount int64
	accounts := parseRows(t, c.runCommand(awayID, "export accounts"), "account,member,balance,member_name,status")
	require.Equal(t, len(accounts), len(state.Balances))
	for index, balance := range state.Balances {
		require.Equal(t, accounts[index][2], fmt.Sprint(balance))
		total += balance - payment.GeneratedBalance
	}
	require.Equal(t, euro.FormatAmount(total), "1500.00")
	for _, day := range state.ClosedDays {
		c.checkReport(awayID, day)
		for member := range replicaCount {
			c.checkStatement(member, day, state.Transfers)
		}
		for _, flow := range day.Flows {
			transferCount += int64(flow.Count)
		}
	}
	if t.Logf("%d days with %d transfers", len(state.ClosedDays), transferCount); len(state.ClosedDays) < 3 || transferCount < 6*testRate {
		t.Error("expected at least 3 closed days, and the transfers of 6 s")
	}
}

func TestDaysCloseOnceInAnIdleOrHaltedCluster(t *testing.T) {
	c := startClearingCluster(t, 4, time.Second)
	c.submitPayment(0, "before", 0, 1)
	c.waitForClose(c.getToday() + 1)
	c.Kill(c.ListIDs()...)
	time.Sleep(3 * time.Second)
	require.NoError(t, c.Start(c.ListIDs()...))
	c.submitPayment(0, "after", 0, 1)
	c.waitForClose(c.getToday())
	days, emptyCount := c.replayLog().ClosedDays, 0
	for index, day := range days {
		require.Equal(t, day.Date, days[0].Date+payment.Date(index))
		if c.checkReport(index%4, day); day.LastSequence < day.FirstSequence {
			emptyCount++
		}
	}
	require.Equal(t, emptyCount >= 2, true)
}
