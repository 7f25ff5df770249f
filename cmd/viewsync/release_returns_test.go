package main

import (
	"crypto/tls"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// failoverTransport sends each request after a 504 to nextAddress.
type failoverTransport struct {
	nextAddress string
	hasFailed   bool
}

func (f *failoverTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	if f.hasFailed {
		request.URL.Host = f.nextAddress
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	f.hasFailed = f.hasFailed || err == nil && response.StatusCode == http.StatusGatewayTimeout
	return response, err
}

func TestResendThroughAReleasedGatewayReportsNoNewRowAsRepeated(t *testing.T) {
	c := startReleasedCluster(t)
	for range 3 {
		c.upgradeNextReplica()
	}
	upgraded := startGatewayProcess(t, c.Cluster)
	// Rows 1 and 2 make the return ambiguous, so the upgraded gateway requests a resend after they have executed.
	isReportedAsRepeated := func(prefix string, resendAddress string) bool {
		first := api.Payment{ID: prefix + "1", EndToEndID: prefix, Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(4, 4).ID, Amount: "1.00"}
		second := first
		second.ID = prefix + "2"
		batch, err := api.EncodeBatch([]api.Payment{
			first, second, {ID: prefix + "3", Purpose: "return", ReturnReason: "AC04", Amount: "1.00", Original: &api.Original{EndToEndID: prefix}},
		})
		require.NoError(t, err)
		client := upgraded.client.WithTransport(func(*tls.Config) http.RoundTripper { return &failoverTransport{nextAddress: resendAddress} })
		var response api.BatchOutcome
		require.NoError(t, api.Retry(newTestContext(t), func() error {
			return client.Call(t.Context(), http.MethodPost, "/v1/payment-batches", batch, &response)
		}))
		require.Equal(t, response.Outcomes[0].Status, payment.StatusSettled)
		return response.Outcomes[0].Repeated
	}
	require.Equal(t, isReportedAsRepeated("upgraded", strings.TrimPrefix(upgraded.url, "http://")), false)
	isRepeated := isReportedAsRepeated("released", c.Config.Replicas[0].GatewayAddress)
	require.Equal(t, isRepeated, false)
}

func TestReleasedStandbyReturnsAnEarlierRowOfTheBatch(t *testing.T) {
	c := startReleasedCluster(t)
	c.killGateway()
	for range 3 {
		c.upgradeNextReplica()
	}
	upgraded := startGatewayProcess(t, c.Cluster)
	payAndReturn := func(client *api.Client, id string) string {
		batch, err := api.EncodeBatch([]api.Payment{
			{ID: id, EndToEndID: id, Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(4, 4).ID, Amount: "1.00"},
			{ID: id + "-return", Purpose: "return", ReturnReason: "AC04", Amount: "1.00", Original: &api.Original{EndToEndID: id}},
		})
		require.NoError(t, err)
		var response api.BatchOutcome
		require.NoError(t, api.Retry(newTestContext(t), func() error {
			return client.Call(t.Context(), http.MethodPost, "/v1/payment-batches", batch, &response)
		}))
		require.Equal(t, response.Outcomes[0].Status, payment.StatusSettled)
		return response.Outcomes[1].Status
	}
	require.Equal(t, payAndReturn(upgraded.client, "upgraded"), payment.StatusSettled)
	startProcess(t, exec.CommandContext(t.Context(), c.release, c.getArguments(0, "gateway")...))
	status := payAndReturn(upgraded.client.WithTransport(func(*tls.Config) http.RoundTripper {
		return &failoverTransport{nextAddress: c.Config.Replicas[0].GatewayAddress, hasFailed: true}
	}), "released")
	require.Equal(t, status, payment.StatusSettled)
}
