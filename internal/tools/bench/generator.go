// Package bench offers payment load to a cluster through the public client and checks every answer.
//
// The load is open loop: requests are due on a fixed schedule, and latency counts from the due time.
// The instructions of one request are due together.
package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/protocol"
)

// Generator holds open sessions. Offer, SendRequest, Drain and Finish are called one at a time.
type Generator struct {
	cluster *config.Cluster
	options Options
	// planLimits holds the cumulative shares of all shards' sessions.
	planLimits []float64
	streams    []*stream
	clients    []interface{ Close() }
	recorder   *recorder
	phaseCount uint64
	// busiestMember sends the largest share of all shards' load.
	busiestMember int
	// isHandedOver marks the first members whose accounts may be blocked or reassigned.
	isHandedOver []atomic.Bool

	reporter     sync.WaitGroup
	stopProgress context.CancelFunc
}

// Run opens the sessions, offers load until its end or that of ctx, and waits for the answers. The
// caller should check Result.Err.
func Run(ctx context.Context, options Options, load Load) (*Result, error) {
	if err := load.validate(); err != nil {
		return nil, err
	}
	g, err := Start(ctx, options)
	if err != nil {
		return nil, err
	}
	offerErr := g.OpenConnections(ctx, load.Rate)
	if offerErr == nil {
		offerErr = g.Offer(ctx, load)
	}
	result, err := g.Finish(context.WithoutCancel(ctx))
	return result, errors.Join(offerErr, err)
}

// Start opens this shard's sessions. The caller must call Finish.
func Start(ctx context.Context, options Options) (*Generator, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	cluster, err := config.LoadClusterIn(options.Directory)
	if err != nil {
		return nil, err
	}
	g := &Generator{options: options, cluster: cluster, isHandedOver: make([]atomic.Bool, cluster.CountGenesisMembers())}
	if err := g.planStreams(ctx, cluster); err != nil {
		return nil, err
	}
	if err = g.openStreams(ctx); err == nil {
		g.recorder, err = newRecorder(&g.options, cluster.Fingerprint, g.busiestMember)
	}
	if err != nil {
		g.closeClients()
		return nil, err
	}
	progressContext, stopProgress := context.WithCancel(context.WithoutCancel(ctx))
	g.stopProgress = stopProgress
	if options.OnProgress != nil {
		g.reporter.Go(func() { g.reportProgress(progressContext) })
	}
	return g, nil
}

func (g *Generator) getMemberDirectory(member int) string {
	if config.IsReplicaDirectory(g.options.Directory) {
		return g.options.Directory
	}
	return g.cluster.GetGenesisMemberPath(g.options.Directory, member)
}

// fetchCommittee asks the replicas for the current epoch, which the files of a directory may lack.
func fetchCommittee(ctx context.Context, cluster *config.Cluster) *protocol.Committee {
	epochs, err := bootstrap.FetchEpochs(ctx, cluster, "", func(*protocol.Epochs) bool { return false })
	if err != nil {
		return cluster.GetEpochs().Latest() // The replicas may still be starting; openStreams waits for them.
	}
	return epochs.Latest()
}

func (g *Generator) planStreams(ctx context.Context, cluster *config.Cluster) error {
	rules, err := ledgerconfig.GetRules(cluster)
	if err != nil {
		return err
	}
	if _, err := paymentconfig.LoadDirectory(g.getMemberDirectory(0)); errors.Is(err, paymentconfig.ErrNoLedger) {
		return err
	}
	// Outside a trial cluster the ledger takes payments only from a member's gateway.
	if !rules.IsTrial && (!g.options.MovesRealMoney || !g.options.UsesGateways) {
		return errors.New("this is not a trial cluster, and the load would move its accounts' money for good; " +
			"initialize test accounts with --trial, or give both --move-real-money and --gateways")
	}
	opening, err := loadAccounts(cluster, g.getMemberDirectory(0), rules.HasRealisticAccounts)
	if err != nil {
		return err
	}
	committee := fetchCommittee(ctx, cluster)
	canSend := make([]bool, len(cluster.Replicas))
	if g.options.UsesGateways {
		canSend = make([]bool, cluster.CountGenesisMembers()) // Otherwise participants only receive.
	}
	for member := range canSend {
		isActive := committee.IsActive(protocol.MemberID(member)) || committee.IsParticipant(protocol.MemberID(member))
		g.isHandedOver[member].Store(!isActive)
		canSend[member] = isActive && opening.counts[member] > 0 && !slices.Contains(g.options.IdleMembers, member)
	}
	if config.IsReplicaDirectory(g.options.Directory) {
		directory, err := config.LoadDirectory(g.options.Directory)
		if err != nil {
			return err
		}
		if directory.Self.ID >= len(canSend) {
			return fmt.Errorf("member %d cannot send: it has no opening accounts, or is a participant and --gateways is not set", directory.Self.ID)
		}
		clear(canSend[:directory.Self.ID])
		clear(canSend[directory.Self.ID+1:])
	}
	shares, err := getMemberShares(canSend, g.options.Skew)
	if err != nil {
		return err
	}
	sessionCount := g.options.SessionCount
	if sessionCount == 0 {
		sessionCount = max(getDefaultSessionCount(shares), g.options.ShardCount)
	}
	plans := planSessions(shares, sessionCount)
	payments, err := newWorkload(opening, g.options.Skew, plans)
	if err != nil {
		return err
	}
	payments.idSeed = g.options.IDSeed
	g.busiestMember = plans[0].member
	sessionShares, memberSessionCounts := make([]float64, sessionCount), make([]int, len(shares))
	for index, plan := range plans {
		if memberSessionCounts[plan.member]++; memberSessionCounts[plan.member] > execution.MaxSessionsPerKey {
			return fmt.Errorf("%d clients would give member %d more than its limit of %d sessions",
				sessionCount, plan.member, execution.MaxSessionsPerKey)
		}
		sessionShares[index] = plan.share
		if index%g.options.ShardCount == g.options.Shard {
			g.streams = append(g.streams, &stream{
				sessionPlan: plan, planIndex: index, isFirstOfMember: memberSessionCounts[plan.member] == 1, key: committee.ListMemberKeys(protocol.MemberID(plan.member))[0],
				source: payments.newSource(plan.member, index, g.options.Seed), isHandedOver: g.isHandedOver,
			})
		}
	}
	g.planLimits = accumulateShares(sessionShares)
	return nil
}

func (g *Generator) openStreams(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, g.options.OpenTimeout)
	defer cancel()
	if g.options.UsesGateways {
		return g.openGatewayStreams(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	clients := make(map[int]*client.Client)
	for _, s := range g.streams {
		if clients[s.member] == nil || g.options.SeparateConnections {
			created, err := g.addClient(s.member)
			if err != nil {
				cancel()
				_ = group.Wait() // Its errors are due to the cancellation.
				return err
			}
			clients[s.member] = created
		}
		memberClient, options := clients[s.member], g.options.Session
		options.Origin = &s.origin
		group.Go(func() error {
			session, err := memberClient.OpenSession(ctx, options)
			if err != nil {
				return fmt.Errorf("member %d: %w", s.member, err)
			}
			s.sender = sessionSender{session}
			return nil
		})
	}
	return group.Wait()
}

func (g *Generator) addClient(member int) (*client.Client, error) {
	created, err := client.Open(g.getMemberDirectory(member))
	if err == nil {
		g.clients = append(g.clients, created)
	}
	return created, err
}

func (g *Generator) closeClients() {
	for _, c := range g.clients {
		c.Close()
	}
}

// SendRequest sends one request now, as the busiest member of this shard.
func (g *Generator) SendRequest() error {
	return g.sendRequest(g.streams[0], time.Now(), nil)
}

func (g *Generator) reportProgress(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			g.options.OnProgress(g.recorder.takeProgress())
		}
	}
}

// Drain waits until every request is answered, and reports whether that happened before ctx ended or
// DrainTimeout passed without an answer.
func (g *Generator) Drain(ctx context.Context) bool {
	ticker := time.NewTicker(2 * time.Millisecond)
	defer ticker.Stop()
	for lastCount, changeTime := int64(0), time.Now(); ; {
		pendingCount := g.recorder.getPendingCount()
		if pendingCount != lastCount {
			lastCount, changeTime = pendingCount, time.Now()
		}
		if pendingCount == 0 || ctx.Err() != nil || time.Since(changeTime) > g.options.DrainTimeout {
			return pendingCount == 0
		}
		<-ticker.C
	}
}

// Finish drains, closes the sessions and the history, and returns the result. Requests that are still
// in flight count as unknown.
func (g *Generator) Finish(ctx context.Context) (*Result, error) {
	g.Drain(ctx)
	g.stopProgress()
	g.reporter.Wait()
	var retries Retries
	for _, s := range g.streams {
		retries.add(Retries(s.sender.getStatistics()))
	}
	g.closeClients()
	result, err := g.recorder.finish()
	result.Retries = retries
	return result, err
}
