// Package soak runs a small cluster under load through several duplicate windows, with accelerated block
// time, while replicas and gateways fail in turn. It checks every payment and reports whether any cost grows.
package soak

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/payment"
)

const (
	memberCount = 4
	// stableMember is the busiest. Its replica and gateway never restart, so that a leak can show.
	stableMember = 0
	keepGiB      = 0.5

	windowCount = 3
	windowDays  = 7
	// heldDays is the number of days whose payments an outbox holds: the window and the current day.
	heldDays = windowDays + 1
	dayCount = windowCount * heldDays
	// checkpointCount is the number of checkpoints that each member publishes in a run.
	checkpointCount = 360
)

// Options configure a run.
type Options struct {
	Duration time.Duration
	// Rate is in new payments per second. Retries come on top.
	Rate         int
	AccountCount int
	// Each of the RoundCount rounds restarts a replica, replaces its disk and kills a paying gateway.
	RoundCount int
	// The run creates and deletes its data under these directories. Empty means os.TempDir.
	ReplicaParent, GatewayParent, ArchiveParent string
	// OutputDirectory receives the result, the plots and the logs.
	OutputDirectory string
	// The functions return the program and arguments of a process. A replica must run without a gateway.
	GetReplicaCommand func(directory string, clock Clock) []string
	GetGatewayCommand func(directory string) []string
	Logger            *slog.Logger
}

type runner struct {
	Options
	deployment
	clock     Clock
	generator *bench.TransferGenerator
	checker   streamChecker
	statuses  checker.StatusRecord
	recorder  *recorder
	startTime time.Time
	// checkedSequence is the last block that the checker has read in full. businessDay is that of the next.
	checkedSequence atomic.Uint64
	businessDay     atomic.Uint32
	// offlineThrough is the last block of the archive files that are deleted, or due for deletion within a round.
	offlineThrough atomic.Uint64
}

// Run performs a soak test and writes its files. The caller should check Result.Err.
func Run(ctx context.Context, options Options) (*Result, error) {
	if options.Duration < time.Second || options.Rate < 1 || options.RoundCount < 0 || options.AccountCount < memberCount {
		return nil, fmt.Errorf("duration %s, rate %d, %d rounds and %d accounts: expected at least 1s, 1, 0 and %d",
			options.Duration, options.Rate, options.RoundCount, options.AccountCount, memberCount)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &runner{
		Options: options, recorder: newRecorder(options.Duration),
		clock: Clock{Origin: time.Now().UnixNano(), Factor: float64(dayCount*24*time.Hour) / float64(options.Duration)},
	}
	defer r.removeAll()
	if err := r.startCluster(func(_ int, err error) { cancel(err) }); err != nil {
		return nil, err
	}
	var follower sync.WaitGroup
	follower.Go(func() { cancel(r.followHistory(ctx)) })
	result := &Result{DurationSeconds: options.Duration.Seconds(), Rate: options.Rate}
	err := r.runLoad(ctx, result)
	if cancel(err); err != nil {
		result.Failure = context.Cause(ctx).Error()
	}
	follower.Wait()
	result.Counts, result.Violations, result.Trends = r.checker.counts, r.checker.violations, r.recorder.listTrends()
	result.Violations.Merge(r.statuses.Violations)
	return result, result.writeFiles(options.OutputDirectory)
}

func (r *runner) startCluster(onExit func(int, error)) error {
	if err := os.MkdirAll(r.OutputDirectory, 0o755); err != nil {
		return err
	}
	if err := r.startReplicas(&r.Options, r.clock, onExit); err != nil {
		return err
	}
	rules, err := ledgerconfig.GetRules(r.replicas.Config)
	if err != nil {
		return err
	}
	r.checker.ledger = checker.NewStreamLedger(r.replicas.Config.GetEpochs().Latest(), r.AccountCount, checker.LedgerRules(rules))
	for member := range r.checker.keyrings {
		r.checker.keyrings[member], err = loadKeyring(config.GetReplicaPath(r.replicas.Directory, member))
		if err != nil {
			return err
		}
	}
	if r.generator, err = bench.NewTransferGenerator(r.replicas.Config); err != nil {
		return err
	}
	return r.startGateways(&r.Options, onExit)
}

func (r *runner) runLoad(ctx context.Context, result *Result) error {
	if err := r.waitForChecker(ctx); err != nil {
		return err
	}
	// The first call of a member waits for its gateways to start, which would inflate the first tenth.
	for member := range memberCount {
		if err := r.payNewBatch(ctx, r.addBatch(member)); err != nil {
			return err
		}
	}
	r.startTime = time.Now()
	firstDay := r.businessDay.Load()
	tasks, taskContext := errgroup.WithContext(ctx)
	for member := range memberCount {
		tasks.Go(func() error { return r.sendLoad(taskContext, member) })
	}
	tasks.Go(func() error { return r.sampleProcesses(taskContext) })
	tasks.Go(func() error { return r.injectFaults(taskContext, 0.2, r.failReplica) })
	tasks.Go(func() error { return r.injectFaults(taskContext, 0.4, r.failGateway) })
	if err := tasks.Wait(); err != nil {
		return err
	}
	if err := r.waitForChecker(ctx); err != nil {
		return err
	}
	result.DayCount = int(r.businessDay.Load() - firstDay)
	r.checker.compareAnswers()
	for member, gateways := range r.gateways {
		for _, gateway := range gateways {
			gateway.site.Kill(member)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, err := r.replicas.WaitForAgreement(ctx)
	return err
}

// loadKeyring returns the keyring of a member that never rotates its keys.
func loadKeyring(path string) (payment.Opener, error) {
	directory, err := config.LoadDirectory(path)
	if err != nil {
		return nil, err
	}
	epochs := directory.Cluster.GetEpochs()
	return envelope.NewKeyring(envelope.Config{
		ClusterID: epochs.Latest().ClusterID, Member: protocol.MemberID(directory.Self.ID), FindPrivateKey: directory.LoadKey,
		Keys:        &envelope.EpochDirectory{GetEpochs: func() *protocol.Epochs { return epochs }},
		QueryLedger: func([]byte) ([]byte, error) { return payment.EncodeHandovers(nil), nil },
	}), nil
}
