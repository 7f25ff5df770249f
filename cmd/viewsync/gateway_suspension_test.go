package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestRunningGatewayPaysWithItsNewKeyAfterASuspension(t *testing.T) {
	c := startGovernedCluster(t, 0)
	separate := startGatewayProcess(t, c.Cluster)
	waitUntilPaid := func(id string) (outcome api.Outcome) {
		require.WaitUntil(t, time.Minute, "the gateway pays "+id, func() bool {
			outcome, _ = separate.client.SubmitPayment(t.Context(), api.Payment{
				ID: id, Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(1, 4).ID, Amount: "1",
			})
			return outcome.Status == payment.StatusSettled
		})
		return outcome
	}
	before := waitUntilPaid("before")
	c.decideProposal("suspend 0", 1, 2, 3)
	c.Kill(0)
	require.NoError(t, os.RemoveAll(c.getPath(0)))
	c.runCommand(0, fmt.Sprint("setup keys --name member-0 --host 127.0.0.1 --base-port ", reserveBasePort(t, 1)))
	c.decideProposal("keys 0 "+c.getPath(0, config.DescriptorFileName), 1, 2, 3)
	for _, name := range []string{config.GatewayKeyFileName, config.DescriptorFileName} {
		require.NoError(t, os.Rename(c.getPath(0, name), filepath.Join(separate.path, name)))
	}
	waitUntilPaid("after")
	require.Equal(t, *waitUntilPaid("before").Position, *before.Position)
}
