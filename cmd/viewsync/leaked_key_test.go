package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

// X3108. A first attempt that times out stands for one whose connections or sessions another holder of the client key takes.
func TestRotationThatTimesOutCompletesWithTheGatewayKey(t *testing.T) {
	c := startGovernedCluster(t, 0)
	participant, _, _ := c.admitParticipants()
	for _, path := range []string{c.getPath(1, ""), participant.path} {
		attemptCount := 0
		rotate, _, err := newKeysCommand().Find([]string{"rotate"})
		require.NoError(t, err)
		command := newMemberCommand(&cobra.Command{Annotations: rotate.Annotations}, func(run *memberRun, _ []string) error {
			if attemptCount++; attemptCount > 1 {
				return run.callCluster(run.RotateKeys)
			}
			timeout := run.timeout
			defer func() { run.timeout = timeout }()
			run.timeout = 0
			return run.callCluster(func(ctx context.Context) error { return ctx.Err() })
		})
		command.SetArgs([]string{"--dir", path})
		command.SetErr(io.Discard)
		require.NoError(t, command.ExecuteContext(t.Context()))
		require.Equal(t, attemptCount, 2)
	}
	requireContains(t, c.runCommand(1, "keys rotate"), "has new keys")
	requireContains(t, participant.runCommand("statement --date current"), "for opening")
}

// M3923.
func TestTimeoutWithoutAGatewayKeyIsReportedAsATimeout(t *testing.T) {
	c := startGovernedCluster(t, 0)
	participant, _, _ := c.admitParticipants()
	require.NoError(t, os.Remove(filepath.Join(participant.path, config.GatewayKeyFileName)))
	command := newMemberCommand(&cobra.Command{Annotations: map[string]string{gatewayKeyAnnotation: "true"}}, func(run *memberRun, _ []string) error {
		timeout := run.timeout
		defer func() { run.timeout = timeout }()
		run.timeout = 0
		return run.callCluster(func(ctx context.Context) error { return ctx.Err() })
	})
	command.SetArgs([]string{"--dir", participant.path})
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	require.ErrorIs(t, command.ExecuteContext(t.Context()), context.DeadlineExceeded)
}
