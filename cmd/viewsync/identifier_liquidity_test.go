package main

import (
	"strings"
	"testing"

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
	requireContains(t, c.runCommand(1, "accounts show "+account), `"10000001.00"`)

	c.decideProposal("motion settlement-agent 2", 1, 2, 3)
	output := runViewsync(t, getFundingArguments(2, "rtgs-17")...).stdout
	requireContains(t, output, `"settled"`)
	knownbug.ExpectFailure(t, "W1104", func(t testing.TB) {
		require.Equal(t, strings.Contains(output, `"repeated": true`), true)
	})
}
