package main

import (
	"fmt"
	"os"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestStatementOfAMemberThatGetsAndLosesAccountsOnOneDay(t *testing.T) {
	t.Parallel()
	options := newTestInitOptions(6)
	options.AccountCount = 6
	c := governedCluster{createClusterWithOptions(t, options, 0), t}
	require.NoError(t, c.Start(0, 1, 2, 3, 4, 5))
	c.waitForVoters(0, 1, 2, 3, 4, 5)
	// This begins a day that does not end within hours.
	c.decideProposal(fmt.Sprintf("motion close-time 24:00 XXX%+d", time.Now().UTC().Hour()-25), 0, 1, 2, 3)
	c.decideProposal("remove 5", 0, 1, 2, 3)
	c.Kill(5)
	c.decideProposal("motion reassign-accounts 5 4", 0, 1, 2, 3)
	requireContains(t, c.submitPayment(4, "inherited", 5, 0), "settled")
	c.decideProposal("remove 4", 0, 1, 2, 3)
	c.Kill(4)
	c.decideProposal("motion reassign-accounts 4 0", 0, 1, 2)

	date := parseRows(t, c.runCommand(0, "statement --date current"), statementHeader)[0][1]
	require.NoError(t, os.RemoveAll(getArchivePath(c.Cluster, 4)))
	require.NoError(t, os.Symlink(getArchivePath(c.Cluster, 0), getArchivePath(c.Cluster, 4)))
	var rows [][]string
	require.WaitUntil(t, testTimeout, "the archive holds the second reassignment", func() bool {
		c.runCommand(0, "archive")
		rows = parseRows(t, c.runCommand(4, "statement --archive-only --date "+date), statementHeader)
		return rows[len(rows)-1][3] == "0.00"
	})
	require.Equal(t, listColumn(rows, 3), "10000000.00 20000000.00 19999999.00 0.00 0.00")
	require.Equal(t, listColumn(rows, 4), " 10000000.00 1.00 19999999.00 ")
	require.Equal(t, listColumn(rows, 5), " reassignment payment reassignment ")
	require.Equal(t, c.runCommand(0, "statement --archive-only --date "+date), c.runCommand(0, "statement --date "+date))
}
