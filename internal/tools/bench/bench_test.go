package bench_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/history"
	"mirova.example/viewsync/payment"
)

var shortLoad = bench.Load{Rate: 40_000, Duration: 250 * time.Millisecond}

func startCluster(t *testing.T, hooks frontendtest.Hooks) (*frontendtest.Cluster, bench.Options) {
	cluster := frontendtest.Start(t, config.NewInitOptions(4), hooks)
	return cluster, bench.NewOptions(cluster.Directory)
}

func runLoad(t *testing.T, options bench.Options, load bench.Load) *bench.Result {
	t.Helper()
	result, err := bench.Run(t.Context(), options, load)
	require.NoError(t, err)
	return result
}

func TestShardsOfferTheExactLoadAndMerge(t *testing.T) {
	cluster, options := startCluster(t, frontendtest.Hooks{})
	options.RequestSize, options.ShardCount = 10, 3
	var resultPaths, historyPaths []string
	var group sync.WaitGroup
	for shard := range options.ShardCount {
		options, resultPath := options, filepath.Join(t.TempDir(), "result")
		options.Shard, options.HistoryPath = shard, filepath.Join(t.TempDir(), "history")
		resultPaths, historyPaths = append(resultPaths, resultPath), append(historyPaths, options.HistoryPath)
		group.Go(func() {
			if result, err := bench.Run(t.Context(), options, shortLoad); err != nil || result.WriteFile(resultPath) != nil {
				t.Errorf("shard %d: %v", shard, err)
			}
		})
	}
	group.Wait()
	merged, err := bench.MergeResultFiles(resultPaths)
	require.NoError(t, err)
	if merged.Counts != (bench.Counts{Offered: 10_000, Saved: 10_000}) || cluster.GetInstructionCount() != 10_000 {
		t.Fatalf("counts = %+v with %d executed, expected 10000 saved", merged.Counts, cluster.GetInstructionCount())
	}

	var latencies []float64
	paymentIDs, rejectedCount := make(map[string]bool), 0
	require.NoError(t, history.Scan(historyPaths, func(record *history.Record) error {
		latencies = append(latencies, float64(record.Done-record.Due)/1e6)
		for index, encoded := range record.Instructions {
			var instruction payment.Instruction
			require.NoError(t, instruction.Decode(encoded))
			paymentIDs[string(instruction.ID)] = true
			result, err := payment.DecodeResult(record.Results[index])
			require.NoError(t, err)
			if result.Reason != payment.ReasonNone {
				rejectedCount++
			}
		}
		return nil
	}))
	if len(paymentIDs) != 10_000 || rejectedCount < 400 || rejectedCount > 600 {
		t.Errorf("history has %d payment IDs and %d rejections, expected 10000 and about 500", len(paymentIDs), rejectedCount)
	}
	slices.Sort(latencies)
	if expected := latencies[989]; math.Abs(merged.P99Ms-expected) > 0.01+expected/100 {
		t.Errorf("merged p99 is %v ms, expected %v as in the history", merged.P99Ms, expected)
	}
	for _, paths := range [][]string{resultPaths[1:], append(resultPaths, resultPaths[0]), historyPaths} {
		if _, err := bench.MergeResultFiles(paths); err == nil {
			t.Errorf("MergeResultFiles accepted %v", paths)
		}
	}
}

func TestWrongAnswersAreCounted(t *testing.T) {
	for name, edit := range map[string]func(*protocol.Reply){
		"position": func(reply *protocol.Reply) { reply.Sequence = 0 },
		"result": func(reply *protocol.Reply) {
			reply.Results = bytes.Repeat(protocol.AppendItem(nil, []byte{byte(payment.ReasonAccountExists)}), 100)
		},
	} {
		_, options := startCluster(t, frontendtest.Hooks{EditReplies: func(replies []protocol.Reply) {
			for index := range replies {
				if replies[index].Number == 2 {
					edit(&replies[index])
				}
			}
		}})
		options.SessionCount = 1
		if result := runLoad(t, options, shortLoad); result.Wrong != 100 || result.Err() == nil {
			t.Errorf("false %s: %d wrong, expected 100", name, result.Wrong)
		}
	}
}

func TestStalledClusterGivesRefusedAndUnknownCounts(t *testing.T) {
	var isStalled atomic.Bool
	_, options := startCluster(t, frontendtest.Hooks{Admit: func(_ int, requests []*protocol.Request) (int, error) {
		if isStalled.Load() {
			return 0, frontend.ErrOverloaded
		}
		return len(requests), nil
	}})
	options.Session.QueueSize, options.DrainTimeout = 40_000, 50*time.Millisecond
	g, err := bench.Start(t.Context(), options)
	require.NoError(t, err)
	isStalled.Store(true)
	require.NoError(t, g.Offer(t.Context(), shortLoad))
	result, err := g.Finish(t.Context())
	require.NoError(t, err)
	if result.Saved != 0 || result.Refused < 8000 || result.Refused+result.Unknown != 10_000 || result.Err() == nil || result.LongestGapMs < 250 {
		t.Fatalf("result = %+v", result)
	}
}

func TestPhasesAndSingleRequests(t *testing.T) {
	cluster, options := startCluster(t, frontendtest.Hooks{})
	g, err := bench.Start(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, g.SendRequest())
	if !g.Drain(t.Context()) || cluster.GetInstructionCount() != 100 {
		t.Fatalf("%d instructions executed, expected 100", cluster.GetInstructionCount())
	}
	for _, rate := range []int{0, 10_000} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		require.NoError(t, g.Offer(ctx, bench.Load{Rate: rate}))
		cancel()
	}
	if err := g.Offer(t.Context(), bench.Load{Rate: 1, StartTime: time.Now().Add(-time.Minute)}); err == nil {
		t.Error("Offer accepted a start time that has passed")
	}
	result, err := g.Finish(t.Context())
	require.NoError(t, err)
	if executed := int64(cluster.GetInstructionCount()); executed <= 100 || result.Counts != (bench.Counts{Offered: executed, Saved: executed}) {
		t.Fatalf("counts = %+v with %d executed", result.Counts, executed)
	}
}

func TestOneMemberWithAccountsFromAFile(t *testing.T) {
	builder := ledger.NewGenesisBuilder(4)
	for index := range 6 {
		require.NoError(t, builder.AddAccount(payment.Account{ID: fmt.Sprint("account-", index), Member: 1 + index%2, Balance: 500}))
	}
	var genesis bytes.Buffer
	require.NoError(t, builder.Write(&genesis))
	initOptions := config.NewInitOptions(4)
	initOptions.GenesisFile, initOptions.Application = genesis.Bytes(), map[string]string{"trial": "true"}
	cluster := frontendtest.Start(t, initOptions, frontendtest.Hooks{})
	options := bench.NewOptions(config.GetReplicaPath(cluster.Directory, 2))
	options.MovesRealMoney = true
	options.OnRecord = func(record *history.Record) {
		if record.Member != 2 {
			t.Errorf("member %d sent a request, expected only member 2", record.Member)
		}
	}
	if result := runLoad(t, options, shortLoad); result.Counts != (bench.Counts{Offered: 10_000, Saved: 10_000}) {
		t.Errorf("counts = %+v", result.Counts)
	}
	options.Directory = config.GetReplicaPath(cluster.Directory, 0)
	if _, err := bench.Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "has an account") {
		t.Errorf("error = %v for a member without accounts", err)
	}
}

// startBenchmarkCluster starts 31 frontends that get replies every 5 ms. Their small common heap would
// otherwise be collected far more often than that of a replica.
func startBenchmarkCluster(b *testing.B) bench.Options {
	previousPercent := debug.SetGCPercent(400)
	b.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	return bench.NewOptions(frontendtest.Start(b, config.NewInitOptions(31), frontendtest.Hooks{ReplyDelay: 5 * time.Millisecond}).Directory)
}

// BenchmarkClientPath finds the peak of the generator, the clients and 31 frontends without consensus.
func BenchmarkClientPath(b *testing.B) {
	for _, requestSize := range []int{1, 100} {
		b.Run(fmt.Sprint("K=", requestSize), func(b *testing.B) {
			options := startBenchmarkCluster(b)
			options.RequestSize = requestSize
			for b.Loop() {
				result, err := bench.Run(b.Context(), options, bench.Load{Duration: 4 * time.Second})
				require.NoError(b, err)
				require.NoError(b, result.Err())
				b.ReportMetric(float64(result.SavedPerSecond), "instructions/s")
			}
		})
	}
}

// BenchmarkReplyCost reports the CPU use of the clients and 31 frontends at 40,000 instructions per
// second.
func BenchmarkReplyCost(b *testing.B) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	options := startBenchmarkCluster(b)
	for _, options.RequestSize = range []int{1, 100} {
		for _, options.Session.SubscribeToAll = range []bool{false, true} {
			b.Run(fmt.Sprintf("K=%d/all=%v", options.RequestSize, options.Session.SubscribeToAll), func(b *testing.B) {
				g, err := bench.Start(b.Context(), options)
				require.NoError(b, err)
				require.NoError(b, g.Offer(b.Context(), bench.Load{Rate: 3000 * options.RequestSize, Duration: 1300 * time.Millisecond}))
				startTime := getCPUTime()
				for b.Loop() {
					require.NoError(b, g.Offer(b.Context(), bench.Load{Rate: 40_000, Duration: time.Second}))
				}
				b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.Elapsed()), "cores")
				result, err := g.Finish(b.Context())
				require.NoError(b, err)
				require.NoError(b, result.Err())
				b.ReportMetric(float64(result.Widenings), "widenings")
			})
		}
	}
}
