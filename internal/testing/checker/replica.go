package checker

import (
	"context"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// storedLog is the Log in a replica directory.
type storedLog struct {
	*storage.Store
	recovery  *storage.Recovery
	directory *config.Directory
	committee *protocol.Committee
	epochs    *protocol.Epochs
}

func openStoredLog(path string) (*storedLog, error) {
	directory, err := config.LoadDirectory(path)
	if err != nil {
		return nil, err
	}
	log := &storedLog{directory: directory, committee: directory.Cluster.ToProtocol()}
	identity := storage.Identity{ClusterID: log.committee.ClusterID, Replica: protocol.MemberID(directory.Self.ID)}
	if log.Store, log.recovery, err = storage.OpenReadOnly(storage.NewDirectory(directory.GetStorePath()), identity); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if log.epochs, err = log.ReadEpochs(log.committee); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

func (l *storedLog) GetLastSequence() uint64 { return uint64(l.recovery.LastCommitted) }

func (l *storedLog) ReadEntry(sequence uint64) (*Entry, error) {
	block, blockErr := l.ReadBlock(protocol.Sequence(sequence))
	results, resultsErr := l.ReadResults(protocol.Sequence(sequence))
	certificate, certificateErr := l.ReadCertificate(protocol.Sequence(sequence))
	for _, err := range []error{blockErr, resultsErr, certificateErr} {
		if err != nil && !errors.Is(err, storage.ErrNotFound) && !errors.Is(err, storage.ErrDamaged) {
			return nil, err
		}
	}
	var entry *Entry
	if blockErr == nil && resultsErr == nil {
		entry = &Entry{FullBlock: block, Results: results, Certificate: certificate}
	}
	return entry, nil
}

func (l *storedLog) ReadNewView() (*protocol.NewView, error) {
	return groupcommit.LoadEpochRegister[protocol.NewView](l.recovery, groupcommit.RegisterNewView, l.epochs.Latest().Epoch)
}

// DigestReplica digests the log in the directory of a stopped replica. It changes no file.
func DigestReplica(ctx context.Context, path string) (*LogDigest, error) {
	log, err := openStoredLog(path)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	return DigestLog(ctx, log.epochs, log.directory.Self.ID, log)
}

// CheckReplica runs Check with the log and the cluster in the directory of a stopped replica, whose
// digest input.ReferenceDigest must be.
func CheckReplica(ctx context.Context, path string, input Input) (Summary, Violations, error) {
	log, err := openStoredLog(path)
	if err != nil {
		return Summary{}, nil, err
	}
	defer log.Close()
	genesis := log.directory.Cluster.Genesis
	if genesis.HasFile() {
		return Summary{}, nil, errors.New("the checker's ledger needs a cluster with generated accounts, not one with an accounts file")
	}
	rules, err := ledgerconfig.GetRules(log.directory.Cluster)
	if err != nil {
		return Summary{}, nil, err
	}
	input.Rules = LedgerRules(rules)
	input.Committee, input.AccountCount, input.Reference = log.committee, int(genesis.AccountCount), log
	return Check(ctx, &input)
}
