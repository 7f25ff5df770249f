package main

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// startClusterOfFive returns a cluster that a member can leave.
func startClusterOfFive(t *testing.T) governedCluster {
	c := startGovernedCluster(t, 1)
	c.decideProposal("add "+c.getPath(4, "descriptor.toml"), 0, 1, 2)
	require.NoError(t, c.Start(4))
	require.WaitUntil(t, time.Minute, "member 4 votes", func() bool { return strings.Count(c.listRoles(0), "voter") == 5 })
	c.waitForVoters(0, 1, 2, 3, 4)
	return c
}

// requireReturnOutcome runs "viewsync return" with flags for member.
func (c governedCluster) requireReturnOutcome(member int, flags string, expected ...string) {
	c.t.Helper()
	result := runViewsync(c.t, c.getArguments(member, "return "+flags)...)
	requireContains(c.t, strings.Join(strings.Fields(result.stdout+result.stderr), ""), expected...)
}

func TestPaymentsOfAFormerMemberAreReturnedInBothDirections(t *testing.T) {
	c := startClusterOfFive(t)
	requireContains(t, c.submitPayment(3, "sent", 3, 0), "settled")
	received := strings.Split(c.submitPayment(0, "received", 0, 3), ",")
	byPosition := " --original-position " + received[3] + "-" + received[4]
	requireContains(t, c.submitPayment(0, "shared", 0, 3)+c.submitPayment(2, "shared", 2, 1)+c.submitPayment(0, "whole", 0, 3), "settled")
	c.requireReturnOutcome(3, "--id before 0.30"+byPosition, "settled")
	c.requireReturnOutcome(3, "--id whole --original-id whole 1.00", "settled")
	c.decideProposal("remove 3", 4, 0, 1, 2)
	c.Kill(3)
	c.requireReturnOutcome(1, "--id a 0.10"+byPosition, "unknown_original")
	c.decideProposal("motion reassign-accounts 3 1", 0, 1, 2)

	c.requireReturnOutcome(0, "--id a --original-id sent --payer 3 1.00", "settled", `"creditor_member":1`)
	c.requireReturnOutcome(2, "--id a 0.10"+byPosition, "unknown_original")
	c.requireReturnOutcome(1, "--id a 0.71"+byPosition, "return_exceeds_original")
	c.requireReturnOutcome(1, "--id a 0.50"+byPosition, "settled", `"creditor_member":0`)
	c.requireReturnOutcome(1, "--id b --original-id shared 0.10", "ambiguous_original")
	c.requireReturnOutcome(1, "--id b --original-id whole 0.01", "return_exceeds_original")
	require.NoError(t, errors.Join(c.Stop(1), c.Start(1)))
	c.requireReturnOutcome(1, "--id b --original-id received 0.21", "return_exceeds_original")
	c.requireReturnOutcome(1, "--id b --original-id received 0.20", "settled")
	c.requireReturnOutcome(1, "--id a --original-id received 0.50", `"repeated":true`)
}

func TestRetryAcrossAReassignmentKeepsTheBatchInOrder(t *testing.T) {
	c := startClusterOfFive(t)
	requireContains(t, c.submitPayment(0, "inherited", 0, 3), "settled")
	requireContains(t, c.submitPayment(0, "own", 0, 1), "settled")
	c.decideProposal("remove 3", 4, 0, 1, 2)
	c.Kill(3)
	gateway := openGatewayClient(t, c.Cluster, 1)
	encodeBatch := func() api.EncodedBatch {
		batch, err := api.EncodeBatch([]api.Payment{
			{Purpose: "return", ID: "a", Amount: "1", Original: &api.Original{ID: "inherited"}},
			{Purpose: "return", ID: "b", Amount: "1", Original: &api.Original{ID: "own"}},
		})
		require.NoError(t, err)
		return batch
	}
	requireFirstReason := func(batch api.EncodedBatch, expected string) {
		t.Helper()
		var answer api.BatchAnswer
		require.WaitUntil(t, time.Minute, "the batch is answered", func() bool {
			var err error
			answer, err = gateway.SendBatch(t.Context(), batch)
			return err == nil
		})
		outcomes, err := answer.DecodeOutcomes()
		require.NoError(t, err)
		require.Equal(t, [2]string{outcomes[0].Reason, outcomes[1].Reason}, [2]string{expected, ""})
	}
	batch := encodeBatch()
	requireFirstReason(batch, "unknown_original")
	c.decideProposal("motion reassign-accounts 3 1", 0, 1, 2)
	requireFirstReason(batch, "unknown_original")
	requireFirstReason(encodeBatch(), "")
}

func TestGatewayWithoutAValidKeySaysThatItSentNothing(t *testing.T) {
	for proposal, expected := range map[string]api.Error{
		"remove 3":  {HTTPStatus: http.StatusGone, Code: "member_removed", Message: "member 3 has been removed"},
		"suspend 3": {HTTPStatus: http.StatusServiceUnavailable, Code: api.CodeUnavailable, Message: "key is retired"},
	} {
		t.Run(proposal, func(t *testing.T) {
			c := startClusterOfFive(t)
			require.NoError(t, c.Stop(3))
			gateway := openGatewayClient(t, c.Cluster, 3)
			startProcess(t, newViewsyncCommand(t, "gateway", "--dir", c.getPath(3)))
			requireContains(t, c.submitPayment(3, "before", 3, 0), "settled")
			c.decideProposal(proposal, 4, 0, 1, 2)
			hasExpectedError := func(method, path string, body any) bool {
				actual, isAnswer := errors.AsType[*api.Error](gateway.Call(t.Context(), method, path+"?timeout_ms=1000", body, nil))
				return isAnswer && actual.HTTPStatus == expected.HTTPStatus && actual.Code == expected.Code && strings.Contains(actual.Message, expected.Message)
			}
			submitted := api.Payment{ID: "after", Debtor: payment.GenerateAccount(3, 4).ID, Creditor: payment.GenerateAccount(0, 4).ID, Amount: "1.00"}
			require.WaitUntil(t, 30*time.Second, "the gateway names the cause", func() bool { return hasExpectedError(http.MethodPost, "/v1/payments", submitted) })
			require.Equal(t, hasExpectedError(http.MethodGet, "/v1/payments/after", nil), true)
			require.Equal(t, hasExpectedError(http.MethodPost, "/v1/payments", api.Payment{Purpose: "return", ID: "a", Amount: "1", Original: &api.Original{ID: "p"}}), true)
			stream, err := gateway.OpenPaymentStream(t.Context(), api.OrderSequential, time.Second)
			require.NoError(t, err)
			defer stream.Close()
			require.NoError(t, stream.WriteLines(api.AppendJSONLine(nil, &submitted)))
			_, err = stream.ReadOutcome(submitted.ID)
			require.Equal(t, api.HasCode(err, expected.Code), true)
			submitted.ID = "before"
			outcome, err := gateway.SubmitPayment(t.Context(), submitted)
			require.NoError(t, err)
			require.Equal(t, outcome.Repeated, true)
		})
	}
}
