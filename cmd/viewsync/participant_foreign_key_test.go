package main

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/membership"
)

func TestFaultyVoterCannotHaveAnotherFirmsKeyAdmitted(t *testing.T) {
	c, ctx := startGovernedCluster(t, 0), newTestContext(t)
	victim := createParticipantKeys(t, "victim")
	stolen, err := config.LoadDescriptor(victim.getDescriptorPath())
	require.NoError(t, err)
	forged, err := config.LoadDescriptor(createParticipantKeys(t, "forged").getDescriptorPath())
	require.NoError(t, err)
	forged.GatewayKey = stolen.GatewayKey
	faulty, err := membership.Open(ctx, c.getPath(3))
	require.NoError(t, err)
	defer faulty.Close()
	id, err := faulty.Propose(ctx, &governance.Change{Kind: governance.KindAddParticipants, Applicants: []protocol.Applicant{forged.ToApplicant()}}, time.Hour)
	require.NoError(t, err)
	for voter := range 2 {
		runViewsync(t, c.getArguments(voter, "members approve "+id.String())...)
	}
	result := runViewsync(t, c.getArguments(0, "members propose add-participants "+victim.getDescriptorPath())...)
	knownbug.ExpectFailure(t, "X2028", func(t testing.TB) { require.Equal(t, result.exitCode, 0) })
}
