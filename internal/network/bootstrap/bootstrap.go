// Package bootstrap fetches epoch proofs for a process whose keys are newer than the epochs that it knows.
// Proofs need no trust in their sender, and a replica serves them to any key.
package bootstrap

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	pageTimeout = 3 * time.Second
	// admissionPollInterval is the period at which a joiner asks whether it has been admitted.
	admissionPollInterval = 500 * time.Millisecond
)

type source struct {
	service handshake.Service
	address string
}

func listSources(cluster *config.Cluster, peerAddress string) (sources []source) {
	if peerAddress != "" {
		return []source{{handshake.PeerService, peerAddress}}
	}
	// An operator may have edited an address of the cluster file that an epoch has replaced.
	isListed := map[source]bool{}
	for _, member := range append(cluster.ListMembers(), cluster.Replicas...) {
		for _, next := range []source{{handshake.PeerService, member.PeerAddress}, {handshake.ClientService, member.ClientAddress}} {
			if !isListed[next] {
				sources, isListed[next] = append(sources, next), true
			}
		}
	}
	return sources
}

// FetchEpochs asks the replica at peerAddress, or every known one if that is empty. It returns the first
// answer that isSufficient accepts, or else the latest. It fails if no replica answers.
func FetchEpochs(ctx context.Context, cluster *config.Cluster, peerAddress string, isSufficient func(*protocol.Epochs) bool) (latest *protocol.Epochs, err error) {
	type answer struct {
		epochs *protocol.Epochs
		err    error
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	known, sources := cluster.GetEpochs(), listSources(cluster, peerAddress)
	answers := make(chan answer, len(sources))
	for _, s := range sources {
		group.Go(func() {
			epochs, err := s.fetchPages(ctx, known)
			answers <- answer{epochs, err}
		})
	}
	for range sources {
		switch received := <-answers; {
		case received.err != nil:
			err = received.err
		case isSufficient(received.epochs):
			return received.epochs, nil
		case latest == nil || received.epochs.Latest().Epoch > latest.Latest().Epoch:
			latest = received.epochs
		}
	}
	if latest == nil {
		return nil, fmt.Errorf("no replica answered a request for later epochs: %w", err)
	}
	return latest, nil
}

func (s source) fetchPages(ctx context.Context, epochs *protocol.Epochs) (*protocol.Epochs, error) {
	_, key, _ := ed25519.GenerateKey(nil) // crypto/rand never fails.
	endpoint, err := handshake.NewEndpoint(handshake.Config{
		Service: s.service, PrivateKey: key,
		GetEpochs: func() *protocol.Epochs { return epochs }, AdoptEpochs: func(extended *protocol.Epochs) { epochs = extended },
	})
	for previous := (*protocol.Epochs)(nil); err == nil && epochs != previous; {
		previous = epochs
		err = s.fetchPage(ctx, endpoint)
	}
	return epochs, err
}

func (s source) fetchPage(ctx context.Context, endpoint *handshake.Endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", s.address)
	if err != nil {
		return err
	}
	return endpoint.FetchProofs(ctx, tcp.(*net.TCPConn))
}

// Options configure LoadDirectory.
type Options struct {
	// ReadKey reads the key that the caller needs, such as (*config.Directory).ReadClientKey.
	ReadKey func(*config.Directory) (ed25519.PrivateKey, error)
	// PeerAddress, if set, is always asked for later epochs, and no other replica is.
	PeerAddress string
	// WaitLogger, if set, makes LoadDirectory wait until a replica answers that knows the key.
	WaitLogger *slog.Logger
	// ListensForProofs makes a waiting replica also take epochs from the peers that dial its peer address.
	ListensForProofs bool
	// OnUnknownKeys, if set, is called with the cause before each request for the missing epochs. Its error ends LoadDirectory.
	OnUnknownKeys func(cause error) error
}

// LoadDirectory is config.LoadDirectory that fetches later epochs if the known ones lack the directory's keys.
func LoadDirectory(ctx context.Context, path string, options Options) (*config.Directory, error) {
	cluster, err := config.LoadDirectoryCluster(path)
	if err != nil {
		return nil, err
	}
	l := &loader{Options: options, path: path, cluster: cluster}
	l.selectEpochs(cluster.GetEpochs())
	if l.lacksKeys() || l.loadError == nil && options.PeerAddress != "" {
		if err := l.fetchEpochs(ctx); err != nil {
			return nil, err
		}
	}
	if l.lacksKeys() && options.WaitLogger != nil {
		return l.waitForKeys(ctx)
	}
	if l.fetchError != nil {
		return nil, errors.Join(l.loadError, l.fetchError)
	}
	return l.directory, l.loadError
}

// loader is the state of one call of LoadDirectory.
type loader struct {
	Options
	path string
	// cluster has the latest known epochs, for which directory or loadError is the result.
	cluster   *config.Cluster
	directory *config.Directory
	loadError error
	// fetchError is that of the last request for later epochs.
	fetchError error
}

func (l *loader) loadDirectory(epochs *protocol.Epochs) (*config.Directory, error) {
	directory, err := config.LoadDirectoryForCluster(l.path, l.cluster.WithEpochs(epochs))
	if err == nil {
		_, err = l.ReadKey(directory)
	}
	return directory, err
}

func (l *loader) selectEpochs(epochs *protocol.Epochs) {
	l.cluster = l.cluster.WithEpochs(epochs)
	l.directory, l.loadError = l.loadDirectory(epochs)
}

func (l *loader) lacksKeys() bool { return errors.Is(l.loadError, config.ErrUnknownKeys) }

// fetchEpochs asks the replicas for later epochs once. It returns only the error of Options.OnUnknownKeys.
func (l *loader) fetchEpochs(ctx context.Context) error {
	if l.lacksKeys() && l.OnUnknownKeys != nil {
		if err := l.OnUnknownKeys(errors.Join(l.loadError, l.fetchError)); err != nil {
			return err
		}
	}
	epochs, err := FetchEpochs(ctx, l.cluster, l.PeerAddress, func(epochs *protocol.Epochs) bool {
		_, err := l.loadDirectory(epochs)
		return !errors.Is(err, config.ErrUnknownKeys)
	})
	l.fetchError = err
	if err == nil {
		l.selectEpochs(epochs)
	}
	return nil
}

// waitForKeys polls until an epoch lists the directory's keys, or ctx ends.
func (l *loader) waitForKeys(ctx context.Context) (*config.Directory, error) {
	l.WaitLogger.Warn("waiting until the members approve the keys of this directory", "cause", errors.Join(l.loadError, l.fetchError))
	proofs := &proofListener{epochs: l.cluster.GetEpochs()}
	if l.ListensForProofs {
		stopListening, err := proofs.startListening(ctx, l.path, l.WaitLogger)
		if err != nil {
			// The member may have announced another address in an epoch that is not known yet.
			l.WaitLogger.Warn("cannot take epoch proofs from peers that dial this replica", "cause", err)
		} else {
			defer stopListening()
		}
	}
	for l.lacksKeys() && wait.Sleep(ctx, admissionPollInterval) == nil {
		proofs.adoptEpochs(l.cluster.GetEpochs())
		l.selectEpochs(proofs.getEpochs())
		if !l.lacksKeys() {
			break
		}
		if err := l.fetchEpochs(ctx); err != nil {
			return nil, err
		}
	}
	return l.directory, l.loadError
}
