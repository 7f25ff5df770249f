package main

import (
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestNewAgentRepeatsAFundingThatAReleaseSavedWithAPaddedID(t *testing.T) {
	c := startReleasedCluster(t)
	account := payment.GenerateAccount(1, 4).ID
	getFundingArguments := func(member int, paymentID string) []string {
		return append(c.getArguments(member, "liquidity fund "+account+" 1.00"), "--id", paymentID)
	}
	c.decideProposal("motion settlement-agent 3", 1, 2, 3)
	requireContains(t, runProgram(t, c.release, getFundingArguments(3, "rtgs-17 ")...), `"settled"`)
	yesterday := time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly)
	requireContains(t, runProgram(t, c.release, append(getFundingArguments(3, "rtgs\u200b-16"), "--date", yesterday)...), `"settled"`)
	c.decideProposal("motion settlement-agent 1", 1, 2, 3)
	for range 2 {
		c.upgradeNextReplica()
	}
	requireFailure(t, "another spelling would execute it again", getFundingArguments(1, "rtgs-17 ")...)

	for range 2 {
		c.upgradeNextReplica()
	}
	for _, flags := range [][]string{{"--cancel"}, nil, nil} {
		output := runViewsync(t, append(getFundingArguments(1, "rtgs-17 "), flags...)...).stdout
		requireContains(t, output, `"settled"`, `"repeated": true`)
	}
	requireFailure(t, "id has leading or trailing spaces", getFundingArguments(1, "rtgs-18 ")...)
	requireContains(t, c.runCommand(1, "accounts show "+account), `"10000002.00"`)

	c.decideProposal("motion settlement-agent 2", 1, 2, 3)
	for _, flags := range [][]string{{"--cancel"}, nil, nil} {
		output := runViewsync(t, append(getFundingArguments(2, "rtgs-17"), flags...)...).stdout
		requireContains(t, output, `"settled"`, `"repeated": true`)
	}
	requireFailure(t, "duplicate_id", append(getFundingArguments(2, "rtgs-17"), "--reference", "other content")...)
	// Member 0 is not the agent, and its first request is dated.
	c.upgradeGateway()
	datedOutput := runViewsync(t, append(getFundingArguments(0, "rtgs-16"), "--date", yesterday)...).stdout
	requireContains(t, datedOutput, `"settled"`, `"repeated": true`)
	requireContains(t, c.runCommand(1, "accounts show "+account), `"10000002.00"`)

	requireContains(t, runViewsync(t, getFundingArguments(2, "rtgs-18")...).stdout, `"settled"`)
	requireContains(t, c.runCommand(1, "accounts show "+account), `"10000003.00"`)

	// The gateway of member 0 has read only the dated transfers, and this request adds a date to an undated one.
	c.decideProposal("motion settlement-agent 0", 1, 2, 3)
	runViewsync(t, append(getFundingArguments(0, "rtgs-17"), "--date", yesterday)...)
	balance := c.runCommand(1, "accounts show "+account)
	knownbug.ExpectFailure(t, "W1104", func(t testing.TB) {
		require.Equal(t, strings.Contains(balance, `"10000003.00"`), true)
	})
}
