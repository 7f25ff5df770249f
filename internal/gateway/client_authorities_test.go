package gateway

import (
	"net/http"
	"os"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/authority"
	"mirova.example/viewsync/internal/testing/require"
)

func replaceFileContent(t *testing.T, path string, content []byte) {
	require.NoError(t, os.WriteFile(path+".new", content, 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}

func (c *caller) callWithIssuer(root, issuer *authority.Certificate) error {
	client, err := api.NewClientWithToken("https://"+c.gateway.directory.Settings.Listen.Gateway, c.token, root.NewClientConfig(issuer.Issue(c.t, time.Hour)))
	require.NoError(c.t, err)
	defer client.Close()
	return client.Call(c.t.Context(), http.MethodGet, "/v1/status", nil, nil)
}

func TestRemovedAuthorityEndsWhileTheGatewaysKeyFailsToLoad(t *testing.T) {
	gateway, root := newScriptedCluster(t).startGatewayWithClientCA()
	open := gateway.dialTLS(root.NewClientConfig(root.Issue(t, time.Hour)))
	open.requirePaymentResponse("early", http.StatusOK, "settled")
	successor := authority.New(t)
	content, err := os.ReadFile(successor.Path)
	require.NoError(t, err)
	replaceFileContent(t, gateway.gateway.directory.Settings.Gateway.TLSKey, nil)
	replaceFileContent(t, root.Path, content)

	require.WaitUntil(t, time.Minute, "the new authority is trusted", func() bool { return gateway.callWithIssuer(root, successor) == nil })
	require.Equal(t, gateway.callWithIssuer(root, root) != nil, true)
	open.requirePaymentResponse("late", http.StatusUnauthorized, "has been removed from gateway.client_ca")
}

func TestEmptyAuthorityFileTrustsNobodyUntilItIsRepaired(t *testing.T) {
	gateway, root := newScriptedCluster(t).startGatewayWithClientCA()
	configuration := root.NewClientConfig(root.Issue(t, time.Hour))
	first, second := gateway.dialTLS(configuration), gateway.dialTLS(configuration)
	first.requirePaymentResponse("early", http.StatusOK, "settled")
	second.requirePaymentResponse("early", http.StatusOK, "settled")
	content, err := os.ReadFile(root.Path)
	require.NoError(t, err)

	replaceFileContent(t, root.Path, nil)
	gateway.waitForProblem("gateway_certificate_invalid", "holds no PEM certificate")
	require.Equal(t, gateway.callWithIssuer(root, root) != nil, true)
	first.requirePaymentResponse("late", http.StatusServiceUnavailable, "cannot load gateway.client_ca")

	replaceFileContent(t, root.Path, content)
	require.WaitUntil(t, time.Minute, "the authority is trusted again", func() bool { return gateway.callWithIssuer(root, root) == nil })
	second.requirePaymentResponse("late", http.StatusOK, "settled")
}
