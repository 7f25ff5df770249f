// Package localgateways runs the gateways of a cluster directory's participants on one machine, in groups that share a
// child process. A process for each of a thousand would take several times the memory, and one process for all of them
// would exceed its open-file limit, because a gateway holds further files for each business day in its indexes.
package localgateways

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway"
	"mirova.example/viewsync/internal/support/health"
)

// groupSize leaves each gateway 160 files of an open-file limit of 16,000.
const groupSize = 100

// readyLine is the first line of a child's output if all of its gateways listen.
const readyLine = "ready\n"

// Group is the part of the participants that one child process runs.
type Group struct {
	Directory string
	Cluster   *config.Cluster
	// Index is the argument of the Command that started the process.
	Index int
	// GetKnownCluster, if set, replaces Cluster for the gateway of the participant at an index of Cluster.Participants.
	GetKnownCluster func(participantIndex int) *config.Cluster
}

// Run is the main function of a child process of Start. It returns once ctx ends or the parent closes the standard
// input, which it also does when it is killed. The error is that of the first gateway that failed.
func (g *Group) Run(ctx context.Context) error {
	if groupCount := countGroups(g.Cluster); g.Index < 0 || g.Index >= groupCount {
		return fmt.Errorf("group index is %d, but the participants have %d groups", g.Index, groupCount)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // An error also means that the parent has gone.
		cancel()
	}()
	var running errgroup.Group
	for index := g.Index * groupSize; index < min((g.Index+1)*groupSize, len(g.Cluster.Participants)); index++ {
		bound, err := g.openGateway(index)
		if err != nil {
			fmt.Printf("participant %d: %v\n", g.Cluster.Participants[index].ID, err)
			cancel()
			return errors.Join(err, running.Wait())
		}
		running.Go(func() error { return g.runGateway(ctx, index, bound) })
	}
	fmt.Print(readyLine)
	return running.Wait()
}

func countGroups(cluster *config.Cluster) int {
	return (len(cluster.Participants) + groupSize - 1) / groupSize
}

func (g *Group) openGateway(participantIndex int) (*gateway.Gateway, error) {
	known := g.Cluster
	if g.GetKnownCluster != nil {
		known = g.GetKnownCluster(participantIndex)
	}
	member := known.Participants[participantIndex].ID
	directory, err := config.LoadDirectoryForCluster(known.GetGenesisMemberPath(g.Directory, member), known)
	if err != nil {
		return nil, err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil)).With("participant", member)
	return gateway.Listen(directory, gateway.Options{Logger: logger, Health: health.NewRegistry(logger)})
}

func (g *Group) runGateway(ctx context.Context, participantIndex int, bound *gateway.Gateway) error {
	err := bound.Run(ctx)
	if err != nil && ctx.Err() == nil {
		fmt.Printf("the gateway of participant %d has ended: %v\n", g.Cluster.Participants[participantIndex].ID, err)
	}
	return err
}
