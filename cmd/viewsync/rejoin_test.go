package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const (
	testRate        = 2000
	testRequestSize = 50
)

// outageKind takes a replica away and brings it back.
type outageKind struct {
	begin func(cluster *localcluster.Cluster, id int) error
	end   func(cluster *localcluster.Cluster, id int) error
}

var (
	pauseOutage = outageKind{
		begin: func(cluster *localcluster.Cluster, id int) error { cluster.Pause(id); return nil },
		end:   func(cluster *localcluster.Cluster, id int) error { cluster.Resume(id); return nil },
	}
	killOutage = outageKind{
		begin: func(cluster *localcluster.Cluster, id int) error { cluster.Kill(id); return nil },
		end:   func(cluster *localcluster.Cluster, id int) error { return cluster.Start(id) },
	}
	stopOutage = outageKind{
		begin: func(cluster *localcluster.Cluster, id int) error { return cluster.Stop(id) },
		end:   killOutage.end,
	}
)

func newTestLoadOptions(cluster *localcluster.Cluster) bench.Options {
	options := bench.NewOptions(cluster.Directory)
	options.RequestSize = testRequestSize
	return options
}

// checkRejoin calls restoreReplicas and checks that the replicas in ids rejoin within the promised time.
func checkRejoin(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, restoreReplicas func() error, ids ...int) error {
	start := time.Now()
	if err := restoreReplicas(); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(rejoinPromise))
	defer cancel()
	durations, err := cluster.MeasureRejoin(ctx, start, ids...)
	t.Logf("rejoin times of replicas %v: %v", ids, durations)
	return err
}

// runWithLoad runs scenario under load. It then checks that every instruction was saved with the expected
// answer, and that every running replica executed exactly those.
func runWithLoad(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, scenario func(context.Context) error) {
	t.Helper()
	runWithLoadAndInstructions(ctx, t, cluster, 0, scenario)
}

// runWithLoadAndInstructions is runWithLoad for a scenario that itself orders instructionCount instructions.
func runWithLoadAndInstructions(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, instructionCount int64, scenario func(context.Context) error) {
	t.Helper()
	before, err := cluster.WaitForAgreement(ctx)
	require.NoError(t, err)
	result, err := localcluster.RunUnderLoad(ctx, newTestLoadOptions(cluster), testRate, scenario)
	require.NoError(t, err)
	require.NoError(t, result.Err())
	after, err := cluster.WaitForAgreement(ctx)
	require.NoError(t, err)
	executedCount := int64(after.ExecutedInstructions-before.ExecutedInstructions) - instructionCount
	if result.Saved == 0 || result.Saved != result.Offered || executedCount != result.Saved {
		t.Fatalf("%d instructions offered, %d saved and %d executed; expected equal positive counts", result.Offered, result.Saved, executedCount)
	}
}

// requireVoting checks that the cluster commits when every quorum includes replica id.
func requireVoting(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, id int) {
	t.Helper()
	others, err := cluster.PauseAllButQuorum(ctx, []int{id})
	require.NoError(t, err)
	cluster.Kill(others...)
	runWithLoad(ctx, t, cluster, cluster.WaitForNewCommits)
}

func TestRejoinAfterTenSecondsAndTwoViewChanges(t *testing.T) {
	const replicaCount, awayID, outageDuration = 7, 6, 10 * time.Second
	for name, test := range map[string]struct {
		outageKind
		hasLoad bool
	}{
		"paused under load": {pauseOutage, true},
		"killed under load": {killOutage, true},
		"paused when idle":  {pauseOutage, false},
		"killed when idle":  {killOutage, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cluster := newTestContext(t), startCluster(t, replicaCount)
			scenario := func(ctx context.Context) error {
				outageEnd := time.Now().Add(outageDuration)
				if err := test.begin(cluster, awayID); err != nil {
					return err
				}
				for range 2 {
					if _, _, _, err := cluster.RestartLeader(ctx); err != nil {
						return err
					}
				}
				time.Sleep(time.Until(outageEnd))
				return checkRejoin(ctx, t, cluster, func() error { return test.end(cluster, awayID) }, awayID)
			}
			if test.hasLoad {
				runWithLoad(ctx, t, cluster, scenario)
			} else {
				require.NoError(t, scenario(ctx))
			}
			requireVoting(ctx, t, cluster, awayID)
		})
	}
}

func TestRecoveryFromKillsUnderLoad(t *testing.T) {
	t.Parallel()
	const replicaCount, roundCount, seed = 4, 8, 1
	ctx, cluster := newTestContext(t), startCluster(t, replicaCount)
	random := rand.New(rand.NewPCG(seed, 0))
	runWithLoad(ctx, t, cluster, func(ctx context.Context) error {
		for round := range roundCount {
			time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
			// The rounds kill one, two, three and then all replicas.
			ids := slices.Sorted(slices.Values(random.Perm(replicaCount)[:1+round%replicaCount]))
			cluster.Kill(ids...)
			if err := checkRejoin(ctx, t, cluster, func() error { return cluster.Start(ids...) }, ids...); err != nil {
				return fmt.Errorf("seed %d, round %d: %w", seed, round, err)
			}
		}
		return cluster.WaitForNewCommits(ctx)
	})
}

func TestEmptyDiskFetchesBalancesButNotAccountIDs(t *testing.T) {
	t.Parallel()
	const erasedID, accountIDBytes = 3, 10_000 * 37
	ctx, cluster := newTestContext(t), startCluster(t, 4)
	cluster.Kill(erasedID)
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.Directory, fmt.Sprint("replica-", erasedID), "data")))
	runWithLoad(ctx, t, cluster, func(ctx context.Context) error {
		_, err := cluster.WaitUntil(ctx, []int{0}, func(samples []localcluster.Sample) error {
			if samples[0].Checkpoint == 0 {
				return errors.New("no checkpoint is certified")
			}
			return nil
		})
		return err
	})
	// In an idle cluster the checkpoint is the first certificate to arrive, so replay cannot overtake the transfer.
	require.NoError(t, checkRejoin(ctx, t, cluster, func() error { return cluster.Start(erasedID) }, erasedID))
	log, err := os.ReadFile(cluster.GetLogPath(erasedID))
	require.NoError(t, err)
	match := regexp.MustCompile(`snapshot installed.* fetched_bytes=(\d+)`).FindSubmatch(log)
	if match == nil {
		t.Fatal("the replica installed no snapshot")
	}
	if fetchedBytes, _ := strconv.Atoi(string(match[1])); fetchedBytes >= accountIDBytes {
		t.Fatalf("the replica fetched %d bytes, expected less than the %d of the account IDs", fetchedBytes, accountIDBytes)
	}
	requireVoting(ctx, t, cluster, erasedID)
}
