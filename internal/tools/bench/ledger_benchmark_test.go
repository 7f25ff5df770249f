package bench

import (
	"slices"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/testing/require"
)

type discardedResults struct{}

func (discardedResults) WriteResult([]byte) {}

// BenchmarkStandardLoad executes the requests of the standard load on one ledger.
func BenchmarkStandardLoad(b *testing.B) {
	const memberCount, accountCount = 31, 3_000_000
	options, cluster := NewOptions(""), &config.Cluster{}
	cluster.Replicas, cluster.Genesis.AccountCount = slices.Grow(cluster.Replicas, memberCount)[:memberCount], accountCount
	opening, err := loadAccounts(cluster, "", true)
	require.NoError(b, err)
	shares, err := getMemberShares(slices.Repeat([]bool{true}, memberCount), options.Skew)
	require.NoError(b, err)
	payments, err := newWorkload(opening, options.Skew, planSessions(shares, memberCount))
	require.NoError(b, err)
	requests := make([]application.Request, 10_000)
	for index := range requests {
		source := payments.newSource(0, index, options.Seed)
		source.member = selectByShare(payments.creditorLimits, 1-source.random.Float64())
		requests[index].Member, requests[index].Session = source.member, 1
		transfers, _ := source.generateRequest(options.RequestSize)
		requests[index].Instructions, err = encodeTransfers(transfers)
		require.NoError(b, err)
	}
	state := ledger.New(ledger.Config{MemberCount: memberCount, AccountCount: accountCount, Rules: ledger.Rules{HasRealisticAccounts: true, IsTrial: true}})
	require.NoError(b, state.LoadGenesis())
	state.BeginEpoch(application.Epoch{Version: 2, MemberCount: memberCount, Keys: make([]application.Key, 1)})
	for index := 0; b.Loop(); index++ {
		request := &requests[index%len(requests)]
		request.Sequence = uint64(1 + index/100)
		state.Execute(request, discardedResults{})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*options.RequestSize), "ns/transfer")
}
