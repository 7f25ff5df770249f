package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestNewerReportProvesTheTurnoverOfASavedOneAfterARotation(t *testing.T) {
	t.Parallel()
	c := governedCluster{createCluster(t, 4), t}
	keys, genesis := c.readReplicaKeys(), c.Config.GetEpochs()
	newKeys := slices.Clone(keys)
	newKeys[0] = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	rotated := protocoltest.AppendEpoch(genesis, keys, func(next *protocol.Configuration) {
		next.Members[0].ReplicaKey = protocoltest.GetPublicKey(newKeys[0])
	})
	require.NoError(t, config.SaveEpochs(c.getPath(0), rotated))
	newDay := func(count uint64) *payment.Day {
		day := &payment.Day{Date: 1, IsClosed: true, HasFlows: true, Members: make([]payment.MemberDay, 4)}
		day.Flows = []payment.Flow{{Payer: 0, Payee: 1, Turnover: payment.Turnover{Count: count}}}
		day.FlowsDigest = sha256.Sum256(payment.AppendFlows(nil, day.Flows))
		return day
	}
	summary := newDay(777)
	summary.HasFlows, summary.Flows = false, nil
	clusterFlag, newerFlag := "--cluster="+c.getPath(0, config.ClusterFileName), "--newer="+writeReportOfDay(t, rotated, newKeys, summary)

	saved := writeReportOfDay(t, genesis, keys, newDay(777))
	require.Equal(t, runViewsync(t, "day", "verify", clusterFlag, saved).exitCode, exitCodeRetiredSigners)
	requireContains(t, requireSuccess(t, "day", "verify", clusterFlag, newerFlag, saved), ",777,")
	requireFailure(t, "differs from the report", "day", "verify", clusterFlag, newerFlag, writeReportOfDay(t, genesis, keys, newDay(778)))
}

func TestGatewayHasTheLogFlagsOfAReplica(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"replica", "gateway"} {
		requireFailure(t, "expected text or json", name, "--dir", t.TempDir(), "--log-format", "xml")
		requireFailure(t, "expected debug, info, warn or error", name, "--dir", t.TempDir(), "--log-format", "json", "--log-level", "all")
	}
}
