package main

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/membership"
)

func TestCommandsIgnoreAWeakQuorumOfStaleReplicas(t *testing.T) {
	t.Parallel()
	cluster, cutLinks := startProxiedCluster(t, 6)
	c := governedCluster{cluster, t}
	c.waitForVoters(0, 1, 2, 3, 4, 5)
	c.decideProposal("motion settlement-agent none", 0, 1, 3, 4)
	cutLinks(func(from, _ int) bool { return from == 3 || from == 4 })
	requireContains(t, c.decideProposal("motion settlement-agent 1", 0, 1, 2, 5), "The proposal is in force")
	output := c.runCommand(4, "members propose motion settlement-agent none")
	requireContains(t, output, "The proposal is open")
	requireContains(t, c.runCommand(3, "members proposals"), strings.Fields(output)[0])
}

func TestPendingAnnouncementDoesNotOverrideALaterOne(t *testing.T) {
	c, ctx := startGovernedCluster(t, 0), newTestContext(t)
	member, err := membership.Open(ctx, c.getPath(1))
	require.NoError(t, err)
	defer member.Close()
	own := c.Config.Replicas[1]
	require.NoError(t, member.AnnounceAddresses(ctx, own.PeerAddress, own.ClientAddress))
	mistyped := protocol.Member{PeerAddress: own.ClientAddress, ClientAddress: own.PeerAddress}
	id, err := member.Propose(ctx, &governance.Change{Kind: governance.KindAnnounce, Member: 1, Entry: mistyped}, membership.DefaultLifetime)
	require.NoError(t, err)
	require.NoError(t, member.AnnounceAddresses(ctx, own.PeerAddress, own.ClientAddress))
	_, err = member.WaitWhile(ctx, id, governance.Stage.IsPending)
	require.NoError(t, err)
	requireContains(t, c.runCommand(0, "members list"), own.PeerAddress)
	// A repeat begins no epoch.
	requireContains(t, c.runCommand(1, "members announce "+own.PeerAddress+" "+own.ClientAddress), "in epoch 3")
}
