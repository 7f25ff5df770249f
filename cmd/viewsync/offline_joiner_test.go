package main

import (
	"os"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

// M3998
func TestOfflineExportNamesAJoinerWithoutTheFileOfEpochs(t *testing.T) {
	const joiner = 4
	c := startGovernedCluster(t, 1)
	c.decideProposal("add-observer "+c.getPath(joiner, config.DescriptorFileName), 0, 1, 2)
	require.NoError(t, c.Start(joiner))
	require.WaitUntil(t, testTimeout, "the joiner has an account", func() bool {
		runViewsync(t, c.getArguments(joiner, "accounts open joined")...)
		return strings.Contains(runViewsync(t, c.getArguments(0, "export accounts")...).stdout, "joined,4,")
	})
	expected := c.runCommand(0, "export accounts")
	require.NoError(t, c.Stop(0))
	require.NoError(t, os.RemoveAll(c.getPath(0, config.EpochsFileName)))
	require.NoError(t, os.RemoveAll(c.getPath(0, config.DataDirectoryName, config.EpochsFileName)))
	require.Equal(t, c.runCommand(0, "export accounts --offline"), expected)
}
