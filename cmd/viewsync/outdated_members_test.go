package main

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/bench"
)

func TestJoinerWithoutDataRejoinsAfterEveryKnownPeerMoved(t *testing.T) {
	c := startGovernedCluster(t, 1)
	require.NoError(t, c.Start(4))
	c.decideProposal("add "+c.getPath(4, config.DescriptorFileName), 0, 1, 2)
	c.waitForVoters(0, 1, 2, 3, 4)
	basePort, moved := reserveBasePort(t, 4), config.Addresses{}
	for member := range 4 {
		moved = config.NewAddresses(config.LoopbackHost, basePort+config.PortsPerReplica*member)
		c.runCommand(member, "members announce "+moved.PeerAddress+" "+moved.ClientAddress)
		require.NoError(t, c.Stop(member))
		require.NoError(t, c.Start(member))
		c.waitForVoters(0, 1, 2, 3, 4)
	}
	c.Kill(4)
	require.NoError(t, os.RemoveAll(c.getPath(4, config.DataDirectoryName)))
	// No address that the directory knows leads to the proof of its admission.
	_, err := bootstrap.LoadDirectory(newTestContext(t), c.getPath(4), bootstrap.Options{ReadKey: (*config.Directory).ReadReplicaKey})
	require.ErrorIs(t, err, config.ErrUnknownKeys)

	startTime := time.Now()
	require.NoError(t, c.Start(4))
	c.waitForVoters(0, 4)
	if elapsed := time.Since(startTime); elapsed > 10*time.Second {
		t.Errorf("the joiner voted after %v, expected at most 10s", elapsed)
	}
	t.Logf("the joiner voted after %v", time.Since(startTime))

	c.Kill(4)
	require.NoError(t, os.RemoveAll(c.getPath(4, config.DataDirectoryName)))
	startProcess(t, newViewsyncCommand(t, c.getArguments(4, "replica --peer "+moved.PeerAddress)...))
	c.waitForVoters(0, 4)
}

func TestBenchAcceptsTheBlockedAccountsOfARemovedMember(t *testing.T) {
	c := startClusterOfFive(t)
	countWrongAnswers := func() int64 {
		var counts bench.Counts
		output := runViewsync(t, c.getArguments(0, "bench --rate 4000 --duration 1s --skew 0 --seed 1 --json")...).stdout
		require.NoError(t, json.Unmarshal([]byte(output), &counts))
		require.Equal(t, counts.Saved, 4000)
		return counts.Wrong
	}
	require.Equal(t, countWrongAnswers(), 0)
	requireContains(t, c.decideProposal("remove 3", 4, 0, 1, 2), "The proposal is in force")
	c.Kill(3)
	require.Equal(t, countWrongAnswers(), 0)
	requireContains(t, runViewsync(t, "bench", "--dir", c.Directory, "--duration", "1s").stdout, "1000 saved, 0 refused, 0 unanswered, 0 wrong")
}
