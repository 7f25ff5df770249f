package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// scripts/measure-member starts the bench of every phase at once, each with its own --start-at.
func TestLaterPhaseOfAnInstantLoadStillNeedsAcceptance(t *testing.T) {
	c := startGovernedCluster(t, 0)
	arguments := append(strings.Fields("bench --gateways --instant --request-size 1 --rate 20 --duration 1s"), "--dir", c.Directory)
	isModeManual := func() bool { return strings.Contains(c.runCommand(0, "position"), `"acceptance_mode": "manual"`) }
	laterStart := "--start-at=" + time.Now().Add(time.Hour).Format(time.RFC3339)
	startProcess(t, newViewsyncCommand(t, slices.Concat(arguments, []string{laterStart})...))
	require.WaitUntil(t, testTimeout, "the later phase has set the acceptance mode", isModeManual)
	requireSuccess(t, arguments...)
	isStillManual := isModeManual()
	knownbug.ExpectFailure(t, "M3405", func(t testing.TB) { require.Equal(t, isStillManual, true) })
}
