package gateway

// Each check that lets a saved payment pass, or that looks for one, also knows those of the member's predecessors.

import (
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// W251
func TestIDThatAPredecessorSavedGarbledDoesNotPayAgain(t *testing.T) {
	t.Parallel()
	cluster := startScriptedCluster(t, func(c *scriptedCluster) {
		c.payInVersion1(c.directories[0].Self.GetGatewayKeyID(), newTransfer("MÃ„RZ-1"))
	})
	former := cluster.startPayer()
	former.requireSettled(newPayment("M√ÑRZ-2", "1"))
	former.stop()
	cluster.reassignAccounts(protocol.MaxVersion)
	successor := cluster.startSuccessor()
	successor.requireOutcomes("duplicate_id duplicate_id", newPaymentOfFile("MÄRZ-1", "1"), newPaymentOfFile("MÄRZ-2", "1"))
	require.Equal(t, newKeptAliveEntry(cluster, successor)(newPaymentOfFile("MÄRZ-1", "1")), "unknown duplicate_id")
	successor.requireOutcomes("settled settled", newPaymentOfFile("MÖRZ-1", "1"), newPaymentOfFile("MÄRZ-2", "2"))
}

// W3942
func TestSuccessorRepeatsAPaymentWhoseIDNoNewOneMayHave(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.executeAsEarlierGateway(0, newTransfer("padded "))
	cluster.reassignAccounts(protocol.MaxVersion)
	successor := cluster.startSuccessor()
	successor.requireOutcomes("repeated", newPayment("padded ", "1"))
	for _, other := range []api.Payment{newSuccessorPayment("padded "), newPayment("other ", "1")} {
		successor.requireError(http.MethodPost, api.PaymentsPath, other, http.StatusBadRequest, api.CodeInvalidRequest, "id")
	}
}

// W3942
func TestLimitedTokenOfASuccessorLearnsTheOutcomeOfAnInheritedPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	former, large := cluster.startPayer(), newPayment("large", "2")
	former.requireSettled(large)
	former.stop()
	cluster.reassignAccounts(protocol.MaxVersion)
	limited := cluster.startSuccessor().newLimitedCaller("limited", 100, getAccountID(0))
	limited.requireOutcomes("repeated", large)
	limited.requireLimitExceeded(api.PaymentsPath, newPayment("large", "3"), "the token's limit")
	limited.requireLimitExceeded(api.PaymentsPath, newPayment("new", "2"), "the token's limit")
}

// W3942
func TestSuccessorRepeatsAMessageThatMayOnlyRepeatAPayment(t *testing.T) {
	cluster := newScriptedCluster(t)
	formatInstant := func(transactionID string) string {
		transaction := formatTransaction(transactionID, "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>")
		return formatTransferMessage(strings.Replace(transaction, "<Dbtr><Nm>Müller &amp; Söhne</Nm></Dbtr>", "", 1))
	}
	former := cluster.startPayer()
	former.requireReport("?ignore_elements=LclInstrm", formatInstant("tx"), "tx ACSC")
	former.requireReport("", formatInstant("tx"), "tx ACSC repeated")
	former.stop()
	cluster.reassignAccounts(protocol.MaxVersion)
	successor := cluster.startSuccessor()
	successor.requireReport("", formatInstant("tx"), "tx ACSC repeated")
	otherFirms := strings.Replace(formatInstant("tx"), getAccountID(0), getAccountID(2), 1)
	for _, message := range []string{formatInstant("new"), otherFirms} {
		successor.requireError(http.MethodPost, api.ISO20022Path, message, http.StatusBadRequest, api.CodeInvalidRequest, "INST")
	}
}

// M3922
func TestSuccessorRepeatsAReturnOfVersion2(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version2)
	submitted := newReturn("r", "1", api.Original{ID: "p"})
	sequence := cluster.returnInVersion2Form(submitted, cluster.receiveInVersion2())
	cluster.chain.ActivateVersion(protocol.MaxVersion)
	cluster.reassignAccounts(protocol.MaxVersion)
	successor := cluster.startSuccessor()
	outcomes := successor.submitBatch(submitted, newReturn("r", "2", api.Original{ID: "p"}))
	require.Equal(t, outcomes[0].Status, payment.StatusSettled)
	require.Equal(t, *outcomes[0].Position, api.Position{Sequence: protocol.Sequence(sequence), Index: 1})
	require.Equal(t, outcomes[1].Reason, "duplicate_id")
}

// W3943
func TestExpiredReturnOfAPredecessorNeverPaysBackALaterPayment(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version2)
	submitted := newReturn("r", "1", api.Original{ID: "p"})
	sequence := cluster.returnInVersion2Form(submitted, cluster.receiveInVersion2())
	cluster.chain.ActivateVersion(protocol.MaxVersion)
	cluster.advanceDays(windowDays + 1)
	later := cluster.startGateway(3).requireSettled(newIncomingPayment("p", 3))
	cluster.reassignAccounts(protocol.MaxVersion)
	lastSequence := cluster.chain.GetLastSequence()
	successor := cluster.startSuccessor()
	outcome := successor.submitBatch(submitted)[0]
	require.Equal(t, outcome.Status+" "+outcome.Reason, "unknown expired_date")
	successor.requireOutcomes("settled settled", newReturn("new", "1", *submitted.Original), newReturn("by-position", "1", selectPosition(later)))

	// A restart reads no block of version 2 again.
	successor.stop()
	cluster.missingSequence.Store(sequence)
	successor = cluster.startGateway(2)
	successor.addPredecessor(lastSequence)
	successor.waitUntilReady()
	successor.requireOutcomes("expired_date settled", submitted, newReturn("restarted", "1", *submitted.Original))
}
