package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

var (
	returnsBinary      = flag.String("returns-binary", os.Args[0], "the viewsync binary that BenchmarkPaymentsBesideReturns runs")
	returnsMemoryLimit = flag.Int64("returns-memory-limit", 2<<30, "RLIMIT_DATA of each of its replicas, in bytes")
)

// BenchmarkPaymentsBesideReturns measures the memory of member 0's replica, and the latency of its ordinary batches,
// while its returns wait for history or for the index.
func BenchmarkPaymentsBesideReturns(b *testing.B) {
	for _, hasIndex := range []bool{true, false} {
		for _, batchCount := range []int{64, 200} {
			b.Run(fmt.Sprintf("by-position/index=%t/batches=%d", hasIndex, batchCount), func(b *testing.B) {
				c := startReturnsCluster(b, hasIndex)
				var blocks [][]api.Outcome
				for range 250 {
					blocks = append(blocks, c.receivePayments(4000, "1"))
				}
				c.measureReturns(batchCount, 250, time.Minute, func(batch, index int) *api.Original { return selectOutcome(&blocks[index][batch]) })
			})
		}
	}
	b.Run("waiting-for-the-index", func(b *testing.B) {
		c := startReturnsCluster(b, false)
		c.measureReturns(10, api.MaxBatchPayments, 15*time.Second, func(int, int) *api.Original { return &api.Original{ID: strings.Repeat("p", 36)} })
	})
	b.Run("partial-returns", func(b *testing.B) {
		c := startReturnsCluster(b, true)
		original := selectOutcome(&c.receivePayments(1, "100000")[0])
		for range 10 {
			require.NoError(b, c.sendReturns(b.Context(), c.newReturns(api.MaxBatchPayments, func(int) *api.Original { return original })))
		}
		c.measurePayments(func() {
			for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
				require.NoError(b, c.sendReturns(b.Context(), c.newReturns(1, func(int) *api.Original { return original })))
			}
		})
	})
}

func selectOutcome(outcome *api.Outcome) *api.Original {
	return &api.Original{Sequence: outcome.Sequence, Index: &outcome.Index}
}

// returnsCluster is a cluster in which member 0 returns the payments of member 1.
type returnsCluster struct {
	*localcluster.Cluster
	b            *testing.B
	payee, payer *api.Client
	lastID       atomic.Int64
}

func startReturnsCluster(b *testing.B, hasIndex bool) *returnsCluster {
	root := b.TempDir()
	runProgram(b, *returnsBinary, "init", "--dir", root, "--replicas=4", "--account-count=100", "--base-port", strconv.Itoa(reserveBasePort(b, 4)))
	c := &returnsCluster{b: b, Cluster: openCluster(b, root, func(_ int, path string) []string {
		return []string{"env", "GOMAXPROCS=4", "prlimit", fmt.Sprint("--data=", *returnsMemoryLimit), *returnsBinary, "replica", "--dir", path}
	})}
	// A file in place of its directory keeps the index from being built. The first path is that of the last release.
	for _, relativePath := range []string{"data/incoming", "data/gateway/incoming"} {
		indexPath := filepath.Join(config.GetReplicaPath(root, 0), relativePath)
		if require.NoError(b, os.MkdirAll(indexPath, 0o700)); !hasIndex {
			require.NoError(b, os.Remove(indexPath))
			require.NoError(b, os.WriteFile(indexPath, nil, 0o600))
		}
	}
	startAllReplicas(b, c.Cluster)
	c.payee, c.payer = openGatewayClient(b, c.Cluster, 0), openGatewayClient(b, c.Cluster, 1)
	return c
}

func (c *returnsCluster) newID() string { return fmt.Sprintf("%036d", c.lastID.Add(1)) }

func (c *returnsCluster) newPayments(count, debtor, creditor int, amount string) []api.Payment {
	payments := make([]api.Payment, count)
	for index := range payments {
		payments[index] = api.Payment{
			ID: c.newID(), Debtor: payment.GenerateAccount(debtor, 4).ID, Creditor: payment.GenerateAccount(creditor, 4).ID, Amount: amount, Reference: strings.Repeat("r", 100),
		}
	}
	return payments
}

func (c *returnsCluster) receivePayments(count int, amount string) []api.Outcome {
	outcomes, err := c.payer.SubmitBatch(c.b.Context(), c.newPayments(count, 1, 0, amount))
	require.NoError(c.b, err)
	return outcomes
}

func (c *returnsCluster) newReturns(count int, getOriginal func(index int) *api.Original) []api.Payment {
	returns := make([]api.Payment, count)
	for index := range returns {
		returns[index] = api.Payment{Purpose: "return", ID: c.newID(), Amount: "0.01", Original: getOriginal(index)}
	}
	return returns
}

func (c *returnsCluster) sendReturns(ctx context.Context, returns []api.Payment) error {
	outcomes, err := c.payee.SubmitBatch(ctx, returns)
	if index := slices.IndexFunc(outcomes, func(outcome api.Outcome) bool { return outcome.Status != payment.StatusSettled }); index >= 0 {
		c.b.Errorf("return %d has outcome %+v, expected settled", index, outcomes[index])
	}
	return err
}

// measureReturns sends concurrent batches, and repeats each until it has its outcomes or timeout has passed.
func (c *returnsCluster) measureReturns(batchCount, returnCount int, timeout time.Duration, getOriginal func(batch, index int) *api.Original) {
	var settledCount atomic.Int64
	c.measurePayments(func() {
		ctx, cancel := context.WithTimeout(c.b.Context(), timeout)
		defer cancel()
		var group sync.WaitGroup
		for batch := range batchCount {
			group.Go(func() {
				returns := c.newReturns(returnCount, func(index int) *api.Original { return getOriginal(batch, index) })
				if api.Retry(ctx, func() error { return c.sendReturns(ctx, returns) }) == nil {
					settledCount.Add(1)
				}
			})
		}
		group.Wait()
	})
	c.b.ReportMetric(float64(settledCount.Load()), "settled-batches")
}

// measurePayments sends one batch of 10 payments after another while sendReturns runs. peak-MB is 0 if the replica has died.
func (c *returnsCluster) measurePayments(sendReturns func()) {
	ctx, cancel := context.WithCancel(c.b.Context())
	var group sync.WaitGroup
	var latencies []time.Duration
	failedCount, startTime := 0, time.Now()
	group.Go(func() {
		for wait.Sleep(ctx, 10*time.Millisecond) == nil {
			sendTime := time.Now()
			if _, err := c.payee.SubmitBatch(c.b.Context(), c.newPayments(10, 0, 2, "0.01")); err != nil {
				failedCount++
			}
			latencies = append(latencies, time.Since(sendTime))
		}
	})
	sendReturns()
	c.b.ReportMetric(time.Since(startTime).Seconds(), "s")
	cancel()
	group.Wait()
	slices.Sort(latencies)
	_, peakMB, _ := localcluster.ReadMemory(c.GetPID(0))
	c.b.ReportMetric(peakMB, "peak-MB")
	c.b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
	c.b.ReportMetric(float64(slices.Max(latencies).Milliseconds()), "max-ms")
	c.b.ReportMetric(float64(failedCount), "failed")
	c.b.ReportMetric(0, "ns/op")
}
