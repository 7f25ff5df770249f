package main

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/membership"
)

func TestFaultyVoterCannotHaveAnotherFirmsKeyAdmitted(t *testing.T) {
	c, ctx := startGovernedCluster(t, 0), newTestContext(t)
	victim := createParticipantKeys(t, "victim")
	stolen, err := config.LoadDescriptor(victim.getDescriptorPath())
	require.NoError(t, err)
	forged := &governance.Change{Kind: governance.KindAddParticipants}
	proofs, err := membership.LoadApplicant(forged, createParticipantKeys(t, "forged").getDescriptorPath(), protocol.MaxVersion)
	require.NoError(t, err)
	forged.Applicants[0].Keys.Clients[protocol.GatewayKeySlot] = stolen.ToApplicant().Keys.Clients[protocol.GatewayKeySlot]
	faulty, err := membership.Open(ctx, c.getPath(3))
	require.NoError(t, err)
	defer faulty.Close()
	id, err := faulty.Propose(ctx, forged, time.Hour, proofs...)
	require.NoError(t, err)
	for voter := range 2 {
		runViewsync(t, c.getArguments(voter, "members approve "+id.String())...)
	}
	result := runViewsync(t, c.getArguments(0, "members propose add-participants "+victim.getDescriptorPath())...)
	require.Equal(t, result.exitCode, 0)
}
