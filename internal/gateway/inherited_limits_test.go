package gateway

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// reassignAccounts retires member 0 in the ledger, which runs version, and gives its accounts to member 2. No epoch shows
// the removal, so a gateway learns of it only from startSuccessor or addPredecessor.
func (c *scriptedCluster) reassignAccounts(version protocol.Version) {
	c.retireMembers(version, 0)
	c.ledger.ApplyMotion(application.Context{Time: c.chain.GetTime()}, application.Motion{"reassign-accounts", "0", "2"})
}

func (c *scriptedCluster) retireMembers(version protocol.Version, members ...int) {
	epoch := application.Epoch{Version: int(version), MemberCount: replicaCount, RetiredMembers: members}
	for _, key := range c.directories[0].Cluster.ToProtocol().ClientKeys {
		epoch.Keys = append(epoch.Keys, application.Key{Member: int(key.Member)})
	}
	c.ledger.BeginEpoch(epoch)
}

// addPredecessor tells the gateway that member 0 has left after block lastSequence.
func (c *caller) addPredecessor(lastSequence protocol.Sequence) {
	read := payment.Result{CreditorMember: 0, LastSequence: uint64(lastSequence)}
	require.NoError(c.t, c.gateway.returns.Predecessors.AddResult(payment.AppendResult(nil, read)))
}

func TestSuccessorRepeatsAPaymentBeforeItsPollUnderVersion5(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version5)
	former, early, late := cluster.startPayer(), newPayment("early", "1"), newPayment("late", "1")
	former.requireOutcomes("settled settled", early, late)
	former.stop()
	successor := cluster.startGateway(2)
	lastSequence := successor.requireSettled(newSuccessorPayment("own")).Sequence
	cluster.reassignAccounts(protocol.Version5)
	outcome := successor.submitPayment(early, http.StatusOK)
	successor.addPredecessor(lastSequence)
	successor.requireOutcomes("repeated", late)
	knownbug.ExpectFailure(t, "W3003", func(t testing.TB) { requireNoNewSettlement(t, outcome) })
}

func TestResendWithALaterDateWaitsForTheIndexOfAPredecessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	former := cluster.startPayer()
	sequence := former.requireSettled(cluster.newDatedPayment("early", 0)).Sequence
	original := cluster.newDatedPayment("late", 0)
	former.requireSettled(original)
	former.stop()
	cluster.missingSequence.Store(uint64(sequence))
	cluster.reassignAccounts(protocol.MaxVersion)
	successor := cluster.startSuccessor()
	cluster.advanceDays(1)
	// An earlier build let the resend go ahead after 10 s.
	resent := cluster.newDatedPayment("early", 0)
	for _, timeout := range []string{"10500", "1000"} {
		successor.requireError(http.MethodPost, "/v1/payments?timeout_ms="+timeout, resent, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "payments of former member 0")
	}
	cluster.missingSequence.Store(0)
	require.Equal(t, successor.startPayment(api.NewPaymentRequest, original)().Repeated, true)
	successor.requireOutcomes("duplicate_id", resent)
	cluster.requireTotalPaid(200)
}

func TestResendBetweenTheRemovalAndTheMotionHasAnUnknownOutcome(t *testing.T) {
	cluster := newScriptedCluster(t)
	former, undated, dated, unsent := cluster.startPayer(), newPayment("undated", "1"), cluster.newDatedPayment("dated", 0), newPayment("unsent", "1")
	former.requireOutcomes("settled settled", undated, dated)
	former.stop()
	cluster.retireMembers(protocol.MaxVersion, 0)
	successor, lastSequence := cluster.startGateway(2), cluster.chain.GetLastSequence()
	for _, resent := range []api.Payment{undated, dated, unsent} {
		require.Equal(t, successor.submitPayment(resent, http.StatusConflict).Status, api.StatusUnknown)
		require.Equal(t, successor.cancelPayment(resent, http.StatusConflict, "duplicate_id").Status, api.StatusUnknown)
	}
	foreign := api.Payment{ID: "foreign", Debtor: getAccountID(1), Creditor: getAccountID(2), Amount: "1"}
	successor.requireOutcomes("not_authorized settled", foreign, newSuccessorPayment("own"))
	successor.addPredecessor(lastSequence)
	cluster.reassignAccounts(protocol.MaxVersion)
	successor.requireOutcomes("repeated repeated settled", undated, dated, unsent)
}

func TestNewGatewayDoesNotRejectASettledPaymentBeforeTheRemoval(t *testing.T) {
	cluster := newScriptedCluster(t)
	former, early, late := cluster.startPayer(), newPayment("early", "1"), newPayment("late", "1")
	former.requireOutcomes("settled settled", early, late)
	successor := cluster.startGateway(2)
	outcome := successor.submitPayment(early, http.StatusOK)
	successor.addPredecessor(cluster.chain.GetLastSequence())
	successor.requireOutcomes("repeated", late)
	knownbug.ExpectFailure(t, "W3003", func(t testing.TB) { require.Equal(t, outcome.Status, payment.StatusSettled) })
}

func TestNewGatewayRefusesTheCursorOfAPredecessorBeforeTheMotion(t *testing.T) {
	cluster := newScriptedCluster(t)
	former, payer := cluster.startPayer(), cluster.startGateway(1)
	payer.requireSettled(newIncomingPayment("read", 1))
	_, end := former.readStream("incoming=true")
	payer.requireSettled(newIncomingPayment("unread", 1))
	path := "/v1/stream/page?incoming=true&cursor=" + end.Cursor
	successor := cluster.startGateway(2)
	successor.waitUntilReady()
	response := successor.sendRequest(http.MethodGet, path, nil)
	successor.readValidResponse(response)
	successor.addPredecessor(cluster.chain.GetLastSequence())
	successor.requireError(http.MethodGet, path, nil, http.StatusBadRequest, api.CodeInvalidCursor, "former member 0")
	knownbug.ExpectFailure(t, "W3003", func(t testing.TB) { require.Equal(t, response.StatusCode, http.StatusBadRequest) })
}

// hasFormerMemberCheckpoint reports whether the latest manifest that member has published for member 0 lists an extent.
func (c *scriptedCluster) hasFormerMemberCheckpoint(member int) bool {
	for _, path := range c.listCheckpointObjects(member, "latest") {
		hash, _ := os.ReadFile(path)
		manifest, _ := os.ReadFile(filepath.Join(filepath.Dir(path), hex.EncodeToString(hash)+".manifest"))
		for _, extent := range c.listCheckpointObjects(member, "*.extent") {
			if extentHash, _ := hex.DecodeString(strings.TrimSuffix(filepath.Base(extent), ".extent")); bytes.Contains(manifest, extentHash) {
				return true
			}
		}
	}
	return false
}

func TestSuccessorRestoresTheUndatedPaymentsOfItsPredecessorWhileTheirBlocksAreOffline(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.enableCheckpoints(2)
	old := newPayment("old", "1")
	sequence := cluster.startPayer().requireSettled(old).Sequence
	cluster.advanceDays(windowDays + 1)
	lastSequence := cluster.chain.GetLastSequence()
	startSuccessor := func() *caller {
		successor := cluster.startGateway(2)
		successor.addPredecessor(lastSequence)
		successor.waitUntilReady()
		return successor
	}
	successor := startSuccessor()
	successor.requireOutcomes("repeated settled", old, newSuccessorPayment("own"))
	successor.waitForCheckpoint(checkpoint.PartOutbox, 1)
	require.WaitUntil(t, time.Minute, "the former member's checkpoint has records", func() bool { return cluster.hasFormerMemberCheckpoint(2) })
	cluster.missingSequence.Store(uint64(sequence))
	successor.stop()

	// A restart with the disk needs no old block.
	successor = startSuccessor()
	successor.requireOutcomes("repeated", old)
	successor.stop()

	require.NoError(t, os.RemoveAll(cluster.directories[2].GetGatewayPath()))
	successor = startSuccessor()
	require.Equal(t, successor.startPayment(api.NewPaymentRequest, old)().Sequence, sequence)
	successor.requireSettled(newSuccessorPayment("new"))
}

func TestIndexOfUndatedPaymentsOutlastsAKeyRotationWhileItIsClosed(t *testing.T) {
	cluster := newScriptedCluster(t)
	former := cluster.startPayer()
	sequence := former.requireSettled(newPayment("old", "1")).Sequence
	former.requireNotFound("/v1/payments/absent")
	former.requireOutcomes("settled settled settled", newPayment("first", "1"), cluster.newDatedPayment("dated", 0), newPayment("second", "1"))
	cluster.advanceDays(windowDays + 1)
	read := payment.AppendResult(nil, payment.Result{LastSequence: uint64(cluster.chain.GetLastSequence())})
	config := cluster.startGateway(2).gateway.incoming.Config
	config.Directory, config.ConnectCheckpoints = filepath.Join(t.TempDir(), "incoming"), nil
	findWithKey := func(seed byte, timeout time.Duration) error {
		config.GetKey = func() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize)) }
		predecessors := incomingindex.NewPredecessors(config)
		require.NoError(t, predecessors.AddResult(read))
		indexes := predecessors.ListUnexpired(0)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() { predecessors.Run(ctx, func(error) {}) })
		entries, err := indexes[len(indexes)-1].FindSent(ctx, []payment.Subject{{Kind: payment.SubjectPaymentID, Text: "old"}}, 0)
		if err == nil {
			require.Equal(t, entries[0].Sequence, sequence)
		}
		return err
	}
	require.NoError(t, findWithKey(1, time.Minute))
	cluster.missingSequence.Store(uint64(sequence))
	require.NoError(t, findWithKey(1, time.Minute))
	require.NoError(t, findWithKey(2, time.Minute))
	require.NoError(t, findWithKey(2, time.Minute))

	// The ledger's digest does not prove an index that lacks a record.
	former.requireSettled(newPayment("omitted", "1"))
	require.Equal(t, findWithKey(3, 3*time.Second) != nil, true)
	cluster.missingSequence.Store(0)
	require.NoError(t, findWithKey(3, time.Minute))
}
