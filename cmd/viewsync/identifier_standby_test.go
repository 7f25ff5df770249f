package main

import (
	"os/exec"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// restartGatewayAsStandby starts an upgraded paying gateway of member 0, which pays the ID "saved". It returns a client
// of the released gateway.
func (c *releasedCluster) restartGatewayAsStandby(t *testing.T) *api.Client {
	c.killGateway()
	upgraded := startGatewayProcess(t, c.Cluster)
	_, err := submitByHTTP(newTestContext(t), upgraded.client, "saved")
	require.NoError(t, err)
	startProcess(t, exec.CommandContext(t.Context(), c.release, c.getArguments(0, "gateway")...))
	return openGatewayClient(t, c.Cluster, 0)
}

func TestReleasedStandbyPassesNoNewUncleanID(t *testing.T) {
	c := startReleasedCluster(t)
	ctx := newTestContext(t)
	_, err := submitByHTTP(ctx, openGatewayClient(t, c.Cluster, 0), "padded ")
	require.NoError(t, err)
	standby := c.restartGatewayAsStandby(t)
	malformed := api.Result{Status: payment.StatusRejected, Reason: payment.ReasonMalformed.String()}

	for _, paymentID := range []string{"saved", "saved ", "padded ", "padded"} {
		repeat, err := submitByHTTP(ctx, standby, paymentID)
		require.NoError(t, err)
		require.Equal(t, repeat.Status, payment.StatusSettled)
		require.Equal(t, repeat.Repeated, true)
	}
	for _, paymentID := range []string{"new ", "new ", "NULL"} {
		refusal, err := submitByHTTP(ctx, standby, paymentID)
		require.NoError(t, err)
		require.Equal(t, refusal.Result, malformed)
	}

	var batch []api.Payment
	for _, paymentID := range []string{"x ", "x", " x"} {
		batch = append(batch, api.NewPayment(newEuroTransfer(paymentID), payment.Currency{Code: "EUR", Exponent: 2}))
	}
	outcomes, err := standby.SubmitBatch(ctx, batch)
	require.NoError(t, err)
	require.Equal(t, outcomes[0].Result, malformed)
	require.Equal(t, outcomes[1].Status, payment.StatusSettled)
	require.Equal(t, outcomes[2].Result, malformed)
	corrected, err := submitByHTTP(ctx, standby, "new")
	require.NoError(t, err)
	require.Equal(t, corrected.Status, payment.StatusSettled)
	// The IDs "padded ", "saved", "x" and "new" have each paid 1.00.
	requireContains(t, c.runCommand(1, "accounts show "+payment.GenerateAccount(1, 4).ID), `"10000004.00"`)
}

func TestReleasedStandbyPassesNoFundingWithANewUncleanID(t *testing.T) {
	c := startReleasedCluster(t)
	ctx := newTestContext(t)
	c.decideProposal("motion settlement-agent 0", 1, 2, 3)
	// The paying gateway needs an upgraded replica to list the transfers of earlier agents.
	c.restartReplica(0, true)
	account := payment.GenerateAccount(1, 4).ID
	var outcome api.Outcome
	newFundingRequest := func(paymentID string) *api.Request {
		return api.NewPaymentRequest(&api.Payment{ID: paymentID, Purpose: "funding", Creditor: account, Amount: "1.00"}, &outcome)
	}
	standby := c.restartGatewayAsStandby(t)
	for _, paymentID := range []string{"rtgs-17", "rtgs-17 "} {
		require.NoError(t, standby.SendWithRetries(ctx, newFundingRequest(paymentID)))
		require.Equal(t, outcome.Status, payment.StatusSettled)
	}

	// The standby repeats its call until the timeout, which is long enough for a takeover from a stalled payer.
	unclean := newFundingRequest("rtgs-18 ")
	unclean.SetParameter("timeout_ms", "4000")
	require.ErrorContains(t, standby.Send(ctx, unclean), "outcome unknown")
	requireContains(t, c.runCommand(1, "accounts show "+account), `"10000002.00"`)
}

// The upgraded gateway signs what the standby forwards, so it must compare that with the IDs of earlier agents (W1750).
func TestReleasedStandbyDoesNotFundAgainUnderTheCleanID(t *testing.T) {
	c := startReleasedCluster(t)
	ctx := newTestContext(t)
	account := payment.GenerateAccount(1, 4).ID
	c.decideProposal("motion settlement-agent 3", 1, 2, 3)
	paddedFunding := append(c.getArguments(3, "liquidity fund "+account+" 1.00"), "--id", "rtgs-17 ")
	requireContains(t, runProgram(t, c.release, paddedFunding...), `"settled"`)
	c.decideProposal("motion settlement-agent 0", 1, 2, 3)
	c.restartReplica(0, true)
	standby := c.restartGatewayAsStandby(t)
	sendFunding := func(paymentID, amount string) (outcome api.Outcome) {
		funding := &api.Payment{ID: paymentID, Purpose: "funding", Creditor: account, Amount: amount}
		require.NoError(t, standby.SendWithRetries(ctx, api.NewPaymentRequest(funding, &outcome)))
		return outcome
	}

	repeat := sendFunding("rtgs-17", "1.00")
	require.Equal(t, repeat.Status, payment.StatusSettled)
	require.Equal(t, repeat.Repeated, true)
	require.Equal(t, sendFunding("rtgs-17", "2.00").Reason, payment.ReasonDuplicateID.String())
	require.Equal(t, sendFunding("rtgs-18", "4.00").Status, payment.StatusSettled)
	// The ID "saved" has paid 1.00.
	requireContains(t, c.runCommand(1, "accounts show "+account), `"10000006.00"`)
}
