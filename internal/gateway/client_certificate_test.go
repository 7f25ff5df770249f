package gateway

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/authority"
	"mirova.example/viewsync/internal/testing/require"
)

func (c *scriptedCluster) startGatewayWithClientCA() (*caller, *authority.Certificate) {
	root := authority.New(c.t)
	server := root.Issue(c.t, time.Hour)
	settings := &c.directories[0].Settings.Gateway
	settings.TLSCertificate, settings.TLSKey, settings.ClientCA = server.Path, server.KeyPath, root.Path
	return c.startGateway(0), root
}

func (c *caller) newBoundCaller(certificate *authority.Certificate) *caller {
	key, err := access.ReadCertificateKey(certificate.Path)
	require.NoError(c.t, err)
	return c.newRestrictedCaller("bound", access.Restrictions{CertificateKey: &key})
}

func (c *caller) dialTLS(configuration *tls.Config) *rawConnection {
	connection, err := tls.Dial("tcp", c.gateway.directory.Settings.Listen.Gateway, configuration)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(c.t, connection.SetDeadline(time.Now().Add(time.Minute)))
	return &rawConnection{c, connection, bufio.NewReader(connection)}
}

func (c *rawConnection) requirePaymentResponse(paymentID string, expectedStatus int, expectedText string) {
	c.t.Helper()
	c.sendText(c.formatPayment("", paymentID, "1"))
	c.requireResponse(expectedStatus, expectedText)
}

func TestEveryTokenNeedsItsClientCertificate(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, root := cluster.startGatewayWithClientCA()
	own, other := root.Issue(t, time.Hour), root.Issue(t, time.Hour)
	bound := gateway.newBoundCaller(own)
	gateway.dialTLS(root.NewClientConfig(nil)).requirePaymentResponse("none", http.StatusUnauthorized, "needs a client certificate")
	gateway.dialTLS(&tls.Config{ServerName: election.PeerServerName, InsecureSkipVerify: true}).requirePaymentResponse("peer", http.StatusUnauthorized, "needs a client certificate")
	bound.dialTLS(root.NewClientConfig(other)).requirePaymentResponse("other", http.StatusUnauthorized, "another client certificate")

	// Requests of two connections that the poller reads together differ only in their certificates.
	const roundCount = 10
	owner := bound.dialTLS(root.NewClientConfig(own))
	owner.causeAdoption(1)
	for round := range roundCount {
		intruder := gateway.dialTLS(root.NewClientConfig(other))
		intruder.causeAdoption(2)
		owner.sendText(bound.formatPayment("", fmt.Sprint("own-", round), "1"))
		intruder.sendText(bound.formatPayment("", "stolen", "1"))
		intruder.requireResponse(http.StatusUnauthorized, "another client certificate")
		owner.requireResponse(http.StatusOK, "settled")
	}
	cluster.requireTotalPaid(100 + 100*roundCount)
}

func TestClientAuthoritiesAreReloaded(t *testing.T) {
	gateway, root := newScriptedCluster(t).startGatewayWithClientCA()
	successor := authority.New(t)
	callWith := func(issuer *authority.Certificate) error { return gateway.callWithIssuer(root, issuer) }
	require.NoError(t, callWith(root))
	require.Equal(t, callWith(successor) != nil, true)
	require.NoError(t, os.Link(successor.Path, root.Path+".new"))
	require.NoError(t, os.Rename(root.Path+".new", root.Path))
	require.WaitUntil(t, time.Minute, "the new authority is trusted", func() bool { return callWith(successor) == nil })
	require.Equal(t, callWith(root) != nil, true)
}

func TestOpenConnectionEndsWithItsCertificate(t *testing.T) {
	gateway, root := newScriptedCluster(t).startGatewayWithClientCA()
	gateway.dialTLS(root.NewClientConfig(root.Issue(t, time.Hour))).requirePaymentResponse("early", http.StatusOK, "settled")
	configuration := root.NewClientConfig(root.Issue(t, 4*time.Second))
	idle, stream := gateway.dialTLS(configuration), gateway.dialTLS(configuration)
	idle.requirePaymentResponse("early", http.StatusOK, "settled")
	stream.sendText(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n", api.PaymentStreamPath, gateway.token))
	stream.requireResponse(http.StatusOK, "the client certificate, or that of its authority, expired")
	idle.requirePaymentResponse("late", http.StatusUnauthorized, "expired at")
}

func TestBoundTokenFailsAtAGatewayWithoutClientCA(t *testing.T) {
	bound := newScriptedCluster(t).startPayer().newBoundCaller(authority.New(t))
	bound.requireError(http.MethodPost, api.PaymentsPath, newPayment("p", "1"), http.StatusUnauthorized, api.CodeUnauthorized, "has no gateway.client_ca")
}
