package main

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/gateway/httpserver"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestIdleGatewayWithARetiredKeyStopsPayingAndSaysWhy(t *testing.T) {
	const timeout = 20 * time.Second
	t.Parallel()
	c := governedCluster{startClusterWithSeparateGateway(t), t}
	retired := startGatewayProcess(t, c.Cluster)
	transfer := payment.Transfer{ID: "first", Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(1, 4).ID, Amount: 1}
	requireOutcome(t, openPaymentClient(t, retired.path), transfer, payment.ReasonNone, false)
	usable := startGatewayProcess(t, c.Cluster)
	require.WaitUntil(t, timeout, "the second gateway is a standby", func() bool { return usable.getStatus().Role == election.RoleStandby })
	copyKey := func(name string, gateway *gatewayProcess) {
		require.NoError(t, os.Link(c.getPath(0, name), filepath.Join(gateway.path, config.GatewayKeyFileName+config.NextKeySuffix)))
	}
	c.runCommand(0, "keys rotate --prepare")
	copyKey(config.GatewayKeyFileName+config.NextKeySuffix, usable)
	c.runCommand(0, "keys rotate")

	require.WaitUntil(t, timeout, "the first gateway reports its retired key and is not paying", func() bool {
		status := retired.getStatus()
		return status.Role != election.RolePaying && slices.ContainsFunc(status.Problems, func(problem health.Problem) bool {
			return problem.Name == "gateway_cannot_pay" && strings.Contains(problem.Cause, "retired") && !strings.Contains(problem.Cause, "replicas")
		})
	})
	require.WaitUntil(t, timeout, "the second gateway reports that it has no standby", func() bool {
		var status httpserver.Status
		return usable.client.Call(t.Context(), http.MethodGet, "/v1/status", nil, &status) == nil && status.DiskLoss.StopsPayments
	})

	copyKey(config.GatewayKeyFileName, retired)
	usable.kill()
	require.WaitUntil(t, timeout, "the first gateway has its key", func() bool { return len(retired.getStatus().Problems) == 0 })
	requireOutcome(t, openPaymentClient(t, retired.path), transfer, payment.ReasonNone, true)
}
