package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/server"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestClusterNeedsConfirmedClocksAfterALongHalt(t *testing.T) {
	t.Parallel()
	c := governedCluster{createCluster(t, 4), t}
	// With a saved time of three days ago, the first run commits blocks of that time.
	for _, id := range c.ListIDs() {
		require.NoError(t, server.ConfirmClock(loadTestDirectory(t, c.getPath(id)), time.Now().Add(-72*time.Hour)))
		require.NoError(t, os.Rename(c.getPath(id, "data", "clock-confirmation.json"), c.getPath(id, "data", "clock.json")))
	}
	startAllReplicas(t, c.Cluster)
	requireContains(t, c.submitPayment(0, "before", 0, 1), "settled")
	require.NoError(t, c.Stop(c.ListIDs()...))
	for _, id := range c.ListIDs() {
		require.NoError(t, os.Remove(c.getPath(id, "data", "clock.json"))) // A reboot invalidates the file.
	}
	startAllReplicas(t, c.Cluster)

	waitForProblemCount := func(expected int) {
		require.WaitUntil(t, testTimeout, fmt.Sprint(expected, " replicas report clock_unconfirmed"), func() bool {
			return strings.Count(requireSuccess(t, "status", "--dir", c.Directory), "problem clock_unconfirmed") == expected
		})
	}
	c.waitForVoters(c.ListIDs()...)
	waitForProblemCount(4)
	requireContains(t, c.submitPayment(0, "undated", 0, 1), "settled")
	submitDated := c.getArguments(0, "submit "+writeTemporaryFile(t, fmt.Sprintf("id,debtor,creditor,amount,date\ndated,%s,%s,1.00,%s\n",
		payment.GenerateAccount(0, 4).ID, payment.GenerateAccount(1, 4).ID, time.Now().UTC().Format(time.DateOnly))))
	requireFailure(t, "business day", submitDated...)

	requireFailure(t, "expected the current time in RFC 3339", c.getArguments(2, "clock confirm today")...)
	requireFailure(t, "correct the clock first", c.getArguments(2, "clock confirm "+time.Now().Add(-time.Hour).Format(time.RFC3339))...)
	for _, id := range []int{2, 3} {
		c.runCommand(id, "clock confirm "+time.Now().Format(time.RFC3339))
	}
	waitForProblemCount(0)
	require.WaitUntil(t, testTimeout, "a payment of today settles", func() bool {
		return strings.Contains(runViewsync(t, submitDated...).stdout, "dated,settled,")
	})
}
