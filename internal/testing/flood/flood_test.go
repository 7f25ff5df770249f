// Package flood measures real replica processes while f authenticated peers flood one of them with useless messages.
package flood

import (
	"context"
	"crypto/ed25519"
	"flag"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/transport"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const (
	replicaCount, correctCount = 31, 21
	phaseDuration              = 4 * time.Second
	// maxQueuedSize is below the queue limit of every class.
	maxQueuedSize = 512 << 10
)

var (
	binaryPath = flag.String("binary", "", "absolute path of the viewsync executable")
	targetID   = flag.Int("target", 2, "the replica that is flooded; replica 1 leads first")
	loadRate   = flag.Int("rate", 40_000, "instructions per second")
)

// floodKinds return the encoded messages that a peer repeats.
var floodKinds = map[string]func(*protocol.Identity) [][]byte{
	"duplicate_batches": func(identity *protocol.Identity) [][]byte { return encodeMessages(0, newLargeBatch(identity)) },
	"later_epoch": func(identity *protocol.Identity) [][]byte {
		return encodeMessages(1, newLargeBatch(identity), identity.NewSuspect(1))
	},
	"unrequested_responses": func(identity *protocol.Identity) [][]byte {
		return encodeMessages(0, &protocol.BatchResponse{Batches: slices.Repeat([]*protocol.Batch{newLargeBatch(identity)}, 16)})
	},
	"valid_signatures": func(identity *protocol.Identity) (frames [][]byte) {
		for index := range uint64(200) {
			view := protocol.View(1000 + index)
			frames = append(frames, encodeMessages(0, identity.NewSuspect(view), identity.NewViewChange(view, protocol.CertifiedBlock{}),
				identity.NewBatch(protocol.Position{Incarnation: 1 + index, Number: 2}, nil))...)
		}
		return frames
	},
}

func encodeMessages(epoch protocol.Epoch, messages ...protocol.Message) (frames [][]byte) {
	for _, message := range messages {
		frames = append(frames, protocol.EncodeMessage(epoch, message))
	}
	return frames
}

// newLargeBatch returns a batch that follows a gap in its lane, so that its requests are never verified.
func newLargeBatch(identity *protocol.Identity) *protocol.Batch {
	request := &protocol.Request{Kind: protocol.RequestExecute, Session: 1, Number: 1, InstructionCount: 1, Payload: protocol.AppendItem(nil, make([]byte, 1000))}
	request.Sign(identity.Committee, identity.Signer)
	return identity.NewBatch(protocol.Position{Incarnation: 1, Number: 2}, slices.Repeat([]*protocol.Request{request}, 60))
}

type discardingHandler struct{}

func (discardingHandler) HandleFrame(protocol.MemberID, protocol.Class, []byte) (transport.Work, error) {
	return transport.Work{}, nil
}
func (discardingHandler) HandlePeerConnected(protocol.MemberID) {}
func (discardingHandler) HandlePeerDown(protocol.MemberID)      {}
func (discardingHandler) HandleEpochs(*protocol.Epochs)         {}

// startFlood connects with the key of the replica at path, and keeps its queues to the target full until b ends.
func startFlood(b *testing.B, path string, kinds []string) {
	directory, err := config.LoadDirectory(path)
	require.NoError(b, err)
	key, err := directory.ReadReplicaKey()
	require.NoError(b, err)
	identity := &protocol.Identity{Committee: directory.Cluster.ToProtocol(), Self: protocol.MemberID(directory.Self.ID), Signer: signing.NewPrivateKey([ed25519.SeedSize]byte(key.Seed()))}
	getAddress := func(id protocol.MemberID) string { return directory.Cluster.Replicas[id].PeerAddress }
	mesh, err := transport.New(transport.Config{
		Genesis: identity.Committee, Self: identity.Self, PrivateKey: key, GetAddress: getAddress, Handler: discardingHandler{}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	listener, err := net.Listen("tcp", getAddress(identity.Self))
	require.NoError(b, err)
	var group sync.WaitGroup
	b.Cleanup(group.Wait)
	group.Go(func() { mesh.Run(b.Context(), listener.(*net.TCPListener)) })
	framesByClass := map[protocol.Class][][]byte{}
	for _, kind := range kinds {
		for _, frame := range floodKinds[kind](identity) {
			_, message, err := protocol.DecodeMessage(frame)
			require.NoError(b, err)
			framesByClass[message.Kind().Class()] = append(framesByClass[message.Kind().Class()], frame)
		}
	}
	for class, frames := range framesByClass {
		group.Go(func() { repeatFrames(b.Context(), mesh, class, frames) })
	}
}

func repeatFrames(ctx context.Context, mesh *transport.Transport, class protocol.Class, frames [][]byte) {
	var outbox transport.Outbox
	target := protocol.MemberID(*targetID)
	for index := 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for ; mesh.IsConnected(target) && mesh.GetStatistics(target, class).QueuedBytes < maxQueuedSize; index++ {
			mesh.Enqueue(&outbox, target, class, frames[index%len(frames)])
		}
		outbox.Flush()
	}
}

// reportPhase reports the latency of the load and the cores that the target uses.
func reportPhase(ctx context.Context, b *testing.B, cluster *localcluster.Cluster, options bench.Options, phase string) {
	readCPUSeconds := func() float64 {
		seconds, err := cluster.SumCounter(ctx, *targetID, "process_cpu_seconds_total")
		require.NoError(b, err)
		return seconds
	}
	result, err := localcluster.RunUnderLoad(ctx, options, *loadRate, func(context.Context) error {
		initialSeconds, start := readCPUSeconds(), time.Now()
		time.Sleep(phaseDuration)
		b.ReportMetric((readCPUSeconds()-initialSeconds)/time.Since(start).Seconds(), phase+"-cores")
		return nil
	})
	require.NoError(b, err)
	require.NoError(b, result.Err())
	b.ReportMetric(result.P99Ms, phase+"-p99-ms")
}

// runFlood measures a cluster in which the flooding peers do not vote, so that every commit waits for the target.
func runFlood(b *testing.B, kinds ...string) {
	initOptions := config.NewInitOptions(replicaCount)
	initOptions.AccountCount = 100_000
	ledgerconfig.SelectRealisticAccounts(&initOptions.ClusterOptions)
	cluster, err := localcluster.CreateTemporary(initOptions, localcluster.Options{Command: func(id int, directory string) []string {
		return append([]string{"env", "GOMAXPROCS=4"}, localcluster.NewReplicaCommand(*binaryPath)(id, directory)...)
	}})
	require.NoError(b, err)
	defer func() { require.NoError(b, cluster.Remove()) }()
	ctx, cancel := context.WithTimeout(b.Context(), 40*time.Second)
	defer cancel()
	require.NoError(b, cluster.Start(cluster.ListIDs()[:correctCount]...))
	initialStatus, err := cluster.WaitForView(ctx, 1)
	require.NoError(b, err)
	options := bench.NewOptions(cluster.Directory)
	options.IdleMembers = cluster.ListIDs()[correctCount:]
	reportPhase(ctx, b, cluster.Cluster, options, "before")
	for _, id := range options.IdleMembers {
		startFlood(b, config.GetReplicaPath(cluster.Directory, id), kinds)
	}
	reportPhase(ctx, b, cluster.Cluster, options, "flood")
	status, err := cluster.WaitForView(ctx, 1)
	require.NoError(b, err)
	b.ReportMetric(float64(status.View-initialStatus.View), "view-changes")

	cluster.Kill(*targetID)
	start := time.Now()
	require.NoError(b, cluster.Start(*targetID))
	rejoinTimes, err := cluster.MeasureRejoin(ctx, start, *targetID)
	require.NoError(b, err)
	b.ReportMetric(rejoinTimes[0].Seconds(), "restart-s")
}

func BenchmarkFlood(b *testing.B) {
	if *binaryPath == "" {
		b.Skip("-binary is not set")
	}
	kinds := slices.Sorted(maps.Keys(floodKinds))
	for _, kind := range kinds {
		b.Run(kind, func(b *testing.B) { runFlood(b, kind) })
	}
	b.Run("all", func(b *testing.B) { runFlood(b, kinds...) })
}
