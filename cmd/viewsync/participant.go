package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/protocol"
)

const admissionTimeout = 30 * time.Second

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
