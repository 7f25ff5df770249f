package retention_test

import (
	"math"
	"testing"

	"mirova.example/viewsync/internal/testing/chaintest"
)

func TestPruneOfAFullDiskReportsThatTheLogIsWithinTheSizeToKeep(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	replica, hasSpace := chain.StartReplica(t, chain.Steps), false
	chain.PutFile(t, replica.Archive, 2, chain.Steps)
	replica.Store, replica.Catalog = fullDisk{replica.Store, &hasSpace}, fullDisk{replica.Catalog, &hasSpace}
	requirePrunedThrough(t, replica, math.MaxInt64, 0, "within the size to keep")
	requirePrunedThrough(t, replica, 0, 39, "restart")
	requireHistory(t, chain, replica.OpenHistory(t), 1, 50)
}
