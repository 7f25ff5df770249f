package gateway

import (
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// revokeAndStop revokes a token at the only running gateway, and stops that once it has recorded the revocation. It returns
// the secret and a directory that has the token's file.
func (c *scriptedCluster) revokeAndStop() (secret string, stale *config.Directory) {
	leaked := c.startPayer().newScopedCaller(access.ScopePay)
	stale = c.newStandbyDirectory(1)
	leaked.copyTokens(stale)
	leaked.requireSettled(newPayment("before", "1"))
	leaked.revokeToken(access.ScopePay)
	leaked.waitUntilRefused()
	hashes := []dispatch.RevokedHash{dispatch.RevokedHash(leaked.gateway.authenticator.Revocations.Encode())}
	outbox, _ := leaked.gateway.elector.GetOutbox()
	require.WaitUntil(c.t, time.Minute, "the revocation is recorded", func() bool {
		revoked, err := dispatch.NewReadMonitor(nil).FindRevocations(c.t.Context(), outbox, hashes)
		require.NoError(c.t, err)
		return len(revoked) == 1
	})
	leaked.stop()
	return leaked.token, stale
}

func TestGatewayThatMissedARevocationRefusesTheFirstPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	secret, stale := cluster.revokeAndStop()
	successor := startGateway(t, stale)
	leaked := *successor
	leaked.token = secret
	leaked.requireError(http.MethodPost, api.PaymentsPath, newPayment("after", "4"), http.StatusUnauthorized, api.CodeUnauthorized, "")
	successor.requireSettled(newPayment("valid", "2"))
	cluster.requireTotalPaid(300)
	require.Equal(t, len(successor.listPayments()), 2)
}

func TestIdleGatewayLearnsARevocationFromItsOutbox(t *testing.T) {
	secret, stale := newScriptedCluster(t).revokeAndStop()
	leaked := *startGateway(t, stale)
	leaked.token = secret
	leaked.waitUntilRefused()
}

func TestGatewayThatMissedARevocationRefusesReadsBeforeItsOutboxHasCaughtUp(t *testing.T) {
	cluster := newScriptedCluster(t)
	secret, stale := cluster.revokeAndStop()
	cluster.setScript(func(*protocol.Request) delivery { return withhold })
	valid := startGateway(t, stale)
	leaked := *valid
	leaked.token = secret
	require.Equal(t, leaked.getStatusCode(http.MethodGet, "/openapi.yaml"), http.StatusUnauthorized)
	require.Equal(t, valid.getStatusCode(http.MethodGet, "/openapi.yaml"), http.StatusOK)
}

// startCutOffGateway starts a gateway that has missed the revocation of the token of leaked, and that gets no response from the cluster.
func (c *scriptedCluster) startCutOffGateway() (valid, leaked *caller) {
	secret, stale := c.revokeAndStop()
	c.setScript(func(*protocol.Request) delivery { return withhold })
	c.refusesRevocationQueries.Store(true)
	valid = startGateway(c.t, stale)
	leaked = new(*valid)
	leaked.token = secret
	return valid, leaked
}

func TestDecisionAtACutOffGatewayWaitsForTheRevocationsInTheLedger(t *testing.T) {
	cluster := newScriptedCluster(t)
	valid, leaked := cluster.startCutOffGateway()
	body := api.Decisions{Decisions: []api.Decision{api.NewDecision(api.Position{Sequence: 1}, true, "")}}
	leaked.requireError(http.MethodPost, api.DecisionsPath+"?timeout_ms=2500", body, http.StatusServiceUnavailable, api.CodeUnavailable, "cannot ask the cluster for revoked tokens")
	cluster.refusesRevocationQueries.Store(false)
	leaked.requireError(http.MethodPost, api.DecisionsPath, body, http.StatusUnauthorized, api.CodeUnauthorized, "")
	cluster.setScript(nil)
	cluster.releaseWithheld()
	valid.setAcceptance("manual")
}

// Known outcomes stay readable without the cluster, and this gateway has the same inputs as one whose token is valid.
func TestCutOffGatewayThatMissedARevocationRefusesReads(t *testing.T) {
	_, leaked := newScriptedCluster(t).startCutOffGateway()
	status := leaked.getStatusCode(http.MethodGet, "/openapi.yaml")
	knownbug.ExpectFailure(t, "X3106", func(t testing.TB) { require.Equal(t, status == http.StatusOK, false) })
}
