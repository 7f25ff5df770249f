package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

const largeStateReplicaCount, largeStateGenesisCount, largeStateRate = 4, 3_000_000, 40_000

var (
	largeStateAccountCount = flag.Int("large-state-accounts", 30_000_000, "accounts of BenchmarkRejoinWithOpenedAccounts")
	largeStateOutage       = flag.Duration("large-state-outage", 20*time.Second, "length of each outage of BenchmarkRejoinWithOpenedAccounts")
)

var eraseOutage = outageKind{
	begin: func(cluster *localcluster.Cluster, id int) error {
		cluster.Kill(id)
		return os.RemoveAll(filepath.Join(config.GetReplicaPath(cluster.Directory, id), config.DataDirectoryName))
	},
	end: killOutage.end,
}

// BenchmarkRejoinWithOpenedAccounts opens all but 3 million accounts through the gateways, so an empty disk must fetch their IDs.
// It then measures the rejoin of one replica after a pause, a crash and the loss of its disk. The load pays from and to the first 3 million.
func BenchmarkRejoinWithOpenedAccounts(b *testing.B) {
	cluster := startLargeStateCluster(b)
	startTime := time.Now()
	var group errgroup.Group
	for member := range largeStateReplicaCount {
		gateway := openGatewayClient(b, cluster, member)
		group.Go(func() error { return openGeneratedAccounts(b.Context(), gateway, member) })
	}
	require.NoError(b, group.Wait())
	b.ReportMetric(float64(*largeStateAccountCount-largeStateGenesisCount)/time.Since(startTime).Seconds(), "opened/s")
	result, err := localcluster.RunUnderLoad(b.Context(), bench.NewOptions(cluster.Directory), largeStateRate, func(context.Context) error {
		return errors.Join(
			measureLargeRejoin(b, cluster, "pause", pauseOutage),
			measureLargeRejoin(b, cluster, "crash", killOutage),
			measureLargeRejoin(b, cluster, "empty", eraseOutage))
	})
	require.NoError(b, err)
	require.NoError(b, result.Err())
}

func startLargeStateCluster(b *testing.B) *localcluster.Cluster {
	options := config.NewInitOptions(largeStateReplicaCount)
	options.AccountCount = largeStateGenesisCount
	ledgerconfig.SelectRealisticAccounts(&options.ClusterOptions)
	command, err := getOwnReplicaCommand()
	require.NoError(b, err)
	cluster, err := localcluster.CreateTemporary(options, localcluster.Options{Command: command})
	require.NoError(b, err)
	b.Cleanup(func() {
		checkReplicaExits(b, cluster.Cluster)
		require.NoError(b, cluster.Remove())
	})
	startAllReplicas(b, cluster.Cluster)
	runAsMember := func(member int, line string) string {
		arguments := append(strings.Fields(line), "--dir", config.GetReplicaPath(cluster.Directory, member))
		output, err := exec.CommandContext(b.Context(), command(member, "")[0], arguments...).Output()
		require.NoError(b, err)
		return string(output)
	}
	for member := range largeStateReplicaCount {
		proposal := strings.Fields(runAsMember(0, fmt.Sprint("members propose motion account-quota ", member, " ", *largeStateAccountCount)))[0]
		runAsMember(1, "members approve "+proposal)
		runAsMember(2, "members approve "+proposal)
	}
	return cluster.Cluster
}

// openGeneratedAccounts opens the IBANs of member that a larger genesis would have.
func openGeneratedAccounts(ctx context.Context, gateway *api.Client, member int) error {
	generator := payment.AccountGenerator{MemberCount: largeStateReplicaCount, IsRealistic: true}
	for index := largeStateGenesisCount + member; index < *largeStateAccountCount; {
		var accountIDs []string
		for ; index < *largeStateAccountCount && len(accountIDs) < api.MaxBatchAccounts; index += largeStateReplicaCount {
			accountIDs = append(accountIDs, string(generator.AppendID(nil, index)))
		}
		var outcome api.AccountBatchOutcome
		if err := gateway.SendWithRetries(ctx, api.NewAccountBatchRequest(accountIDs, &outcome)); err != nil {
			return err
		}
		for _, opening := range outcome.Outcomes {
			if opening.Status == api.OpeningRefused {
				return fmt.Errorf("account %s was refused with %s", opening.Account, opening.Reason)
			}
		}
	}
	return nil
}

func measureLargeRejoin(b *testing.B, cluster *localcluster.Cluster, name string, outage outageKind) error {
	const id, settleDuration, timeout = largeStateReplicaCount - 1, 10 * time.Second, 3 * time.Minute
	time.Sleep(settleDuration)
	if err := outage.begin(cluster, id); err != nil {
		return err
	}
	time.Sleep(*largeStateOutage)
	startTime := time.Now()
	if err := outage.end(cluster, id); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(b.Context(), timeout)
	defer cancel()
	durations, err := cluster.MeasureRejoin(ctx, startTime, id)
	if err != nil {
		return fmt.Errorf("rejoin after the outage %s: %w", name, err)
	}
	fetchedSize, fetchError := cluster.SumCounter(ctx, id, "viewsync_fetched_bytes_total")
	_, peakMB, memoryError := localcluster.ReadMemory(cluster.GetPID(id))
	b.ReportMetric(durations[0].Seconds(), name+"-s")
	b.ReportMetric(fetchedSize/1e6, name+"-fetched-MB")
	b.ReportMetric(peakMB, name+"-peak-MB")
	return errors.Join(fetchError, memoryError)
}
