package gateway

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestUnknownAndRepeatedDecisionsAddNoAuditLine(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee := cluster.startManualPayee()
	waitForOutcome := cluster.startPayer().startPayment(api.NewPaymentRequest, newInstantPayment("instant", longDeadline))
	position := payee.waitForReservation("instant")
	known := api.NewDecision(position, true, "")
	unknown := api.NewDecision(api.Position{Sequence: 1 << 60}, true, "")
	for range 3 {
		callEndpoint[api.BatchOutcome](payee, http.MethodPost, api.DecisionsPath, api.Decisions{Decisions: []api.Decision{unknown, known, known}}, http.StatusOK)
	}
	require.Equal(t, waitForOutcome().Status, "settled")
	require.DeepEqual(t, summarizeAuditLog(t, payee.gateway.directory.GetAuditLogPath()), []string{
		"gateway.token set_acceptance - manual", fmt.Sprint("gateway.token accept ", position.Sequence, ".", position.Index),
	})
}

func TestRefusalOnAPolledConnectionHasItsAuditLine(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	polled := gateway.newLimitedCaller("limited", 100, getAccountID(0)).openPolledConnection(1)
	polled.sendText(polled.formatPayment("", "large", "1.01"))
	polled.requireResponse(http.StatusForbidden, api.CodeTokenLimitExceeded)
	require.WaitUntil(t, time.Minute, "the audit log has the refusal", func() bool {
		return slices.ContainsFunc(summarizeAuditLog(t, gateway.gateway.directory.GetAuditLogPath()), func(summary string) bool {
			return strings.HasPrefix(summary, "limited refuse_request POST /v1/payments 403 to 127.0.0.1:")
		})
	})
}

func TestStandbyWithoutAnAuditLogIsReportedBeforeItIsNeeded(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.startPayer()
	directory := cluster.newStandbyDirectory(1)
	volume := filepath.Join(t.TempDir(), "volume", "audit")
	require.NoError(t, os.MkdirAll(directory.GetDataPath(), 0o700))
	require.NoError(t, os.Symlink(volume, directory.GetAuditLogPath()))
	standby := startGateway(t, directory)
	standby.waitUntilReady()
	standby.waitForProblem("audit_log_failing", "write the audit log")
	canTakeOver := func() bool {
		_, isCaughtUp := standby.gateway.elector.GetOutbox()
		return isCaughtUp
	}
	require.Equal(t, canTakeOver(), false)

	require.NoError(t, os.MkdirAll(volume, 0o700))
	require.WaitUntil(t, time.Minute, "the standby could take over", canTakeOver)
}
