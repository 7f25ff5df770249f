package main

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/tools/audit"
)

func newKeyringConfig(directory *config.Directory, keys *envelope.ClusterDirectory) envelope.Config {
	return envelope.Config{
		ClusterID: keys.GetEpochs().Latest().ClusterID, Member: protocol.MemberID(directory.Self.ID),
		Keys: keys, FindPrivateKey: directory.LoadGatewayKey,
	}
}

// newOnlineKeyringConfig describes the keyring of directory, whose earlier keys come from the running replicas of reader.
// connection orders the read that proves a key missing.
func newOnlineKeyringConfig(ctx context.Context, directory *config.Directory, connection *client.Client, reader *query.Reader, timeout time.Duration) envelope.Config {
	keyringConfig := newKeyringConfig(directory, envelope.NewParticipantCache(reader).NewDirectory())
	keyringConfig.QueryLedger = func(query []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return reader.QueryAgreedAnswer(ctx, query)
	}
	keyringConfig.OrderBarrier = func() error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		sequence, err := orderBarrier(ctx, connection)
		reader.RaiseMinimumSequence(sequence)
		return err
	}
	return keyringConfig
}

type verifyFunc = func(*audit.Replica, context.Context, application.Application) (*audit.Report, error)

// auditedKeys holds the public keys that an audit has reached.
type auditedKeys struct {
	epochs       atomic.Pointer[protocol.Epochs]
	participants atomic.Pointer[protocol.Participants]
}

func watchAuditedKeys(directory *config.Directory, replica *audit.Replica) *auditedKeys {
	keys := &auditedKeys{}
	keys.epochs.Store(directory.Cluster.GetEpochs())
	replica.OnEpochs = keys.epochs.Store
	replica.OnParticipants = keys.participants.Store
	return keys
}

// lockedStore is a store whose lock this process already holds.
type lockedStore struct{ storage.FileSystem }

func (lockedStore) Lock() (io.Closer, error) { return io.NopCloser(nil), nil }

// verifyDuringAudit is the verifyFunc of a keyring that is used while another audit of replica holds the lock.
func verifyDuringAudit(replica *audit.Replica, ctx context.Context, ledger application.Application) (*audit.Report, error) { //nolint:revive // The type is that of a method expression.
	nested := *replica
	nested.Store = lockedStore{replica.Store}
	return nested.VerifyAfterGaps(ctx, ledger)
}

// checkGatewayKeyIsListed fails if the directory's gateway key is newer than the block at lastSequence, because the history up to
// that block then lacks the handovers to it.
func checkGatewayKeyIsListed(directory *config.Directory, epochs *protocol.Epochs, lastSequence protocol.Sequence) error {
	committee := epochs.Latest()
	for committee.Epoch > 0 && committee.Base.Sequence >= lastSequence {
		committee = epochs.GetCommittee(committee.Epoch - 1)
	}
	key, _ := directory.ReadOptionalKey(config.GatewayKeyFileName) // The keyring reports a file that it needs and cannot read.
	if key == nil || envelope.ListGatewayKeys(committee, protocol.MemberID(directory.Self.ID), nil).FindIndex(key) >= 0 {
		return nil
	}
	return fmt.Errorf("the history ends at block %d, before %s came into force, and so lacks the handovers of earlier keys; let the replica catch up "+
		"and, for --archive-only, archive the later blocks, or use a copy of the directory with the earlier key", lastSequence, config.GatewayKeyFileName)
}

// newOfflineKeyring returns the keyring for the audit of a stopped replica, and sets replica.OnEpochs and OnParticipants.
// A key is handed over after its payments, so the first envelope that may need a handover costs an audit of its own.
func newOfflineKeyring(ctx context.Context, directory *config.Directory, replica *audit.Replica, verify verifyFunc) *envelope.Keyring {
	var reached atomic.Pointer[auditedKeys]
	reached.Store(watchAuditedKeys(directory, replica))
	auditLedger := sync.OnceValues(func() (application.Querier, error) {
		ledger, err := ledgerconfig.NewLedger(directory)
		if err != nil {
			return nil, err
		}
		second := *replica
		second.OnExecuted = func(*protocol.FullBlock, protocol.BlockResults) error { return nil } // OnParticipants needs it.
		final := watchAuditedKeys(directory, &second)
		report, err := verify(&second, ctx, ledger)
		if err != nil {
			return nil, err
		}
		reached.Store(final)
		return ledger, checkGatewayKeyIsListed(directory, final.epochs.Load(), report.LastSequence)
	})
	keyringConfig := newKeyringConfig(directory, &envelope.ClusterDirectory{
		EpochDirectory: envelope.EpochDirectory{GetEpochs: func() *protocol.Epochs { return reached.Load().epochs.Load() }},
		FindParticipant: func(index, generation int) (*protocol.Participant, error) {
			if entries := reached.Load().participants.Load().ListEntries(); index < len(entries) && generation < len(entries[index].Generations) {
				return entries[index], nil
			}
			return nil, nil
		},
	})
	keyringConfig.QueryLedger = func(query []byte) ([]byte, error) {
		ledger, err := auditLedger()
		if err != nil {
			return nil, err
		}
		return ledger.Query(application.Context{Member: directory.Self.ID}, query)
	}
	return envelope.NewKeyring(keyringConfig)
}
