package main

import (
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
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
	// Only the replica of the agent, member 1, can list the earlier transfers.
	c.restartReplica(1, true)
	requireFailure(t, "another spelling would execute it again", getFundingArguments(1, "rtgs-17 ")...)
	for _, flags := range [][]string{nil, {"--cancel"}} {
		output := runViewsync(t, append(getFundingArguments(1, "rtgs-17"), flags...)...).stdout
		requireContains(t, output, `"settled"`, `"repeated": true`)
	}
	requireFailure(t, "duplicate_id", append(getFundingArguments(1, "rtgs-17"), "--date", yesterday)...)
	requireContains(t, c.runCommand(1, "liquidity fund "+payment.GenerateAccount(2, 4).ID+" 1.00 --id new"), `"settled"`)
	c.upgradeGateway()
	requireFailure(t, "own replica must run a later release", append(getFundingArguments(0, "rtgs-17"), "--timeout", "3s")...)

	for _, id := range []int{0, 2, 3} {
		c.restartReplica(id, true)
	}
	c.waitForProtocolVersion(protocol.MaxVersion)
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
	// Member 0 is not the agent.
	datedOutput := runViewsync(t, append(getFundingArguments(0, "rtgs-16"), "--date", yesterday)...).stdout
	requireContains(t, datedOutput, `"settled"`, `"repeated": true`)
	requireContains(t, c.runCommand(1, "accounts show "+account), `"10000002.00"`)

	requireContains(t, runViewsync(t, getFundingArguments(2, "rtgs-18")...).stdout, `"settled"`)
	requireContains(t, c.runCommand(1, "accounts show "+account), `"10000003.00"`)

	// This request adds a date to an undated transfer.
	c.decideProposal("motion settlement-agent 0", 1, 2, 3)
	requireFailure(t, "duplicate_id", append(getFundingArguments(0, "rtgs-17"), "--date", yesterday)...)
	requireContains(t, c.runCommand(1, "accounts show "+account), `"10000003.00"`)
}

func TestReleasedGatewayDoesNotFundAgainUnderTheCleanID(t *testing.T) {
	c := startReleasedCluster(t)
	funding := "liquidity fund " + payment.GenerateAccount(1, 4).ID + " 1.00"
	c.restartReplica(2, true)
	c.decideProposal("motion settlement-agent 3", 1, 2, 3)
	requireContains(t, runProgram(t, c.release, append(c.getArguments(3, funding), "--id", "rtgs-17 ")...), `"settled"`)
	c.decideProposal("motion settlement-agent 1", 1, 2, 3)
	output := c.runRelease(1, funding+" --id rtgs-17")
	knownbug.ExpectFailure(t, "W1104", func(t testing.TB) {
		require.Equal(t, strings.Contains(output, `"repeated": true`), true)
	})
}
