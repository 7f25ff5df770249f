package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/health"
)

const (
	admissionTimeout = 30 * time.Second
	// participantLogName is the log of the participants of "viewsync local".
	participantLogName = "participants.log"
)

// joinAsParticipant asks the replicas for the member number of the keys in path, and completes that directory.
func joinAsParticipant(ctx context.Context, output io.Writer, path string, cluster *config.Cluster, peerAddress string) error {
	key, err := config.ReadPrivateKey(filepath.Join(path, config.GatewayKeyFileName))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	epochs, err := bootstrap.FetchEpochs(ctx, cluster, peerAddress, func(*protocol.Epochs) bool { return false })
	if err != nil {
		return err
	}
	cluster = cluster.WithEpochs(epochs)
	member, err := client.FindParticipant(ctx, cluster, key)
	if errors.Is(err, client.ErrKeyRefused) {
		return fmt.Errorf("%w; repeat this command once the members have approved %s", err, filepath.Join(path, config.DescriptorFileName))
	}
	if err != nil {
		return err
	}
	if err := config.JoinAsParticipant(path, cluster, member); err != nil {
		return err
	}
	fmt.Fprintf(output, "The firm is member %d. Start it with: viewsync gateway --dir %s\nCompare with \"viewsync members list\" of a member that you trust: epoch %d, configuration %s\n",
		member, path, epochs.Latest().Epoch, epochs.Latest().Digest())
	return nil
}

// localParticipants runs the gateways of a cluster directory's participants in this process, because a process for each
// of a thousand would take several times the memory.
type localParticipants struct {
	directory string
	cluster   *config.Cluster
	logFile   *os.File
	running   errgroup.Group
	stop      context.CancelFunc
}

// startLocalParticipants returns once every gateway listens. It reports to progress each that ends before Close.
func startLocalParticipants(ctx context.Context, directory string, cluster *config.Cluster, progress io.Writer) (_ *localParticipants, err error) {
	p := &localParticipants{directory: directory, cluster: cluster, stop: func() {}}
	if len(cluster.Participants) == 0 {
		return p, nil
	}
	if p.logFile, err = os.OpenFile(filepath.Join(directory, participantLogName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, err
	}
	ctx, p.stop = context.WithCancel(ctx)
	logger := slog.New(slog.NewTextHandler(p.logFile, nil))
	for _, participant := range cluster.Participants {
		memberLogger := logger.With("participant", participant.ID)
		bound, err := p.listen(participant.ID, memberLogger)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("participant %d: %w", participant.ID, err), p.Close())
		}
		p.running.Go(func() error {
			err := bound.Run(ctx)
			for errors.Is(err, gateway.ErrKeyReplaced) {
				if bound, err = p.listen(participant.ID, memberLogger); err == nil {
					err = bound.Run(ctx)
				}
			}
			if err != nil && ctx.Err() == nil {
				fmt.Fprintf(progress, "the gateway of participant %d has ended: %v\n", participant.ID, err)
			}
			return nil
		})
	}
	return p, nil
}

func (p *localParticipants) listen(member int, logger *slog.Logger) (*gateway.Gateway, error) {
	directory, err := config.LoadDirectoryForCluster(p.cluster.GetGenesisMemberPath(p.directory, member), p.cluster)
	if err != nil {
		return nil, err
	}
	return gateway.Listen(directory, gateway.Options{Logger: logger, Health: health.NewRegistry(logger)})
}

// Close stops the gateways and waits for them.
func (p *localParticipants) Close() error {
	p.stop()
	if p.logFile == nil {
		return nil
	}
	return errors.Join(p.running.Wait(), p.logFile.Close())
}

func (p *localParticipants) printSummary(output io.Writer) {
	if count := len(p.cluster.Participants); count > 0 {
		first, last := p.cluster.Participants[0], p.cluster.Participants[count-1]
		fmt.Fprintf(output, "\nParticipants %d to %d have the gateways http://%s to http://%s, and log to %s.\n",
			first.ID, last.ID, first.GatewayAddress, last.GatewayAddress, p.logFile.Name())
	}
}
