package gateway

import (
	"net/http"
	"slices"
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
