package main

import (
	"strings"
	"testing"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// A request that a gateway of v0.4.0 signs just before the activation of protocol version 5 executes after it. The
// test's own session replaces that gateway, so that the order is certain.
func TestFundingThatCrossesTheActivationDoesNotExecuteAgainUnderTheCleanID(t *testing.T) {
	c := startReleasedCluster(t)
	ctx := newTestContext(t)
	c.killGateway()
	c.decideProposal("motion settlement-agent 0", 1, 2, 3)
	for range 3 {
		c.upgradeNextReplica()
	}
	agent, err := client.Open(c.getPath(0))
	require.NoError(t, err)
	defer agent.Close()
	submitInstruction := func(instruction []byte) payment.Result {
		reply, err := agent.Submit(ctx, instruction)
		require.NoError(t, err)
		result, err := payment.DecodeResult(reply.Results[0])
		require.NoError(t, err)
		return result
	}
	generation := submitInstruction(payment.AppendReadPayer(nil)).Generation
	require.Equal(t, submitInstruction(payment.AppendClaim(nil, generation, nil)).Reason, payment.ReasonNone)
	c.restartReplica(3, true)
	c.waitForProtocolVersion(protocol.MaxVersion)

	account := payment.GenerateAccount(1, 4).ID
	funding, err := payment.AppendTransfer(nil, payment.Transfer{Purpose: payment.PurposeFunding, ID: "rtgs-17 ", Creditor: account, Amount: 100})
	require.NoError(t, err)
	// The ledger may settle or refuse the funding, provided that the resend leaves one execution in total.
	require.Equal(t, submitInstruction(funding).Reason != payment.ReasonNotPayingSession, true)
	c.decideProposal("motion settlement-agent 1", 1, 2, 3)
	requireContains(t, c.runCommand(1, "liquidity fund "+account+" 1.00 --id rtgs-17"), `"settled"`)
	output := c.runCommand(1, "accounts show "+account)
	if !strings.Contains(output, `"10000001.00"`) {
		t.Errorf("the account is %s, expected the balance 10000001.00", output)
	}
}
