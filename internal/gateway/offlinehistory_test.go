package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/gateway/httpserver"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

func TestStatusNamesAnOfflineBlockThatARebuildNeeds(t *testing.T) {
	for name, createRecord := range map[string]func(*scriptedCluster, *caller) protocol.Sequence{
		"undated payment": func(_ *scriptedCluster, payer *caller) protocol.Sequence {
			return payer.requireSettled(newPayment("p", "1")).Sequence
		},
		"dated cancellation": func(cluster *scriptedCluster, payer *caller) protocol.Sequence {
			return payer.cancelPayment(cluster.newDatedPayment("p", 0), http.StatusOK, "cancelled").Sequence
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The checkpoints are on the file system of the outbox, so they do not count.
			cluster := newCheckpointCluster(t)
			cluster.advanceDays(-2)
			payer := cluster.startPayer()
			sequence := createRecord(cluster, payer)
			payer.requireSettled(newPayment("later", "1"))
			waitForStatus := func(expectedSequence protocol.Sequence, expectsProblem bool) {
				t.Helper()
				require.WaitUntil(t, time.Minute, "the status changes", func() bool {
					status := callEndpoint[httpserver.Status](payer, http.MethodGet, "/v1/status", nil, http.StatusOK)
					hasProblem := slices.ContainsFunc(status.Problems, func(problem health.Problem) bool { return problem.Name == checkpoint.ProblemHistoryOffline })
					return status.DiskLoss.OfflineSequence == expectedSequence && hasProblem == expectsProblem
				})
			}
			cluster.missingSequence.Store(uint64(sequence))
			waitForStatus(sequence, true)

			// One replica with the block suffices.
			for id := range replicaCount - 1 {
				cluster.firstStored[id].Store(uint64(sequence) + 1)
			}
			cluster.missingSequence.Store(0)
			waitForStatus(0, false)

			standby := cluster.startStandby(1)
			defer standby.stop()
			require.WaitUntil(t, time.Minute, "the standby is up to date", payer.gateway.elector.HasCaughtUpPeer)
			cluster.missingSequence.Store(uint64(sequence))
			waitForStatus(sequence, false)
		})
	}
}

func TestStatusNamesAnOfflineBlockWithAnUndatedPaymentOfAPredecessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.enableCheckpoints(2)
	former, old := cluster.startPayer(), newPayment("old", "1")
	sequence := former.requireSettled(old).Sequence
	former.requireSettled(newPayment("later", "1"))
	cluster.advanceDays(windowDays + 1)
	successor := cluster.startSuccessor()
	successor.requireOutcomes("repeated", old)
	for _, expectedSequence := range []protocol.Sequence{sequence, 0} {
		cluster.missingSequence.Store(uint64(expectedSequence))
		require.WaitUntil(t, time.Minute, "the status changes", func() bool {
			status := callEndpoint[httpserver.Status](successor, http.MethodGet, "/v1/status", nil, http.StatusOK)
			hasProblem := slices.ContainsFunc(status.Problems, func(problem health.Problem) bool { return problem.Name == checkpoint.ProblemHistoryOffline })
			return status.DiskLoss.OfflineSequence == expectedSequence && hasProblem == (expectedSequence != 0)
		})
	}
}

// requireRecoveryRisk calls restart, whose gateway must never vouch for its recovery before it names block sequence.
func requireRecoveryRisk(t *testing.T, cluster *scriptedCluster, restart func() *caller, sequence protocol.Sequence) {
	t.Helper()
	cluster.missingSequence.Store(uint64(sequence))
	restarted := restart()
	require.WaitUntil(t, time.Minute, "the gateway names the block", func() bool {
		err := restarted.gateway.CheckRecovery()
		require.Equal(t, err != nil, true)
		return strings.Contains(err.Error(), fmt.Sprint("block ", sequence, " "))
	})
	cluster.missingSequence.Store(0)
	require.WaitUntil(t, time.Minute, "the gateway can recover", func() bool { return restarted.gateway.CheckRecovery() == nil })
}

func TestRestartedGatewayVouchesForItsRecoveryOnlyAfterAProbe(t *testing.T) {
	cluster := newCheckpointCluster(t)
	cluster.advanceDays(-2)
	payer := cluster.startPayer()
	sequence := payer.requireSettled(newPayment("p", "1")).Sequence
	payer.requireSettled(newPayment("later", "1"))
	payer.stop()
	requireRecoveryRisk(t, cluster, func() *caller { return cluster.startGateway(0) }, sequence)
}

func TestRestartedSuccessorVouchesForItsRecoveryOnlyOnceItKnowsItsPredecessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.enableCheckpoints(2)
	former, old := cluster.startPayer(), newPayment("old", "1")
	sequence := former.requireSettled(old).Sequence
	former.requireSettled(newPayment("later", "1"))
	former.stop()
	cluster.advanceDays(windowDays + 1)
	cluster.reassignAccounts(protocol.MaxVersion)
	lastSequence := cluster.chain.GetLastSequence()
	successor := cluster.startSuccessor()
	successor.requireOutcomes("repeated", old)
	successor.stop()
	requireRecoveryRisk(t, cluster, func() *caller {
		restarted := cluster.startGateway(2)
		// The ledger names a predecessor whose last block the gateway has yet to learn.
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, restarted.gateway.CheckRecovery(), checkpoint.ErrRecoveryUnchecked)
		restarted.addPredecessor(lastSequence)
		return restarted
	}, sequence)
}
