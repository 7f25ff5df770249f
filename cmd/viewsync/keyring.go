package main

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/tools/audit"
	"mirova.example/viewsync/payment"
)

func newKeyring(directory *config.Directory, keys *envelope.ClusterDirectory, queryLedger func([]byte) ([]byte, error)) *envelope.Keyring {
	return envelope.NewKeyring(envelope.Config{
		ClusterID: keys.GetEpochs().Latest().ClusterID, Member: protocol.MemberID(directory.Self.ID),
		Keys: keys, FindPrivateKey: directory.LoadKey, QueryLedger: queryLedger,
	})
}

// newOnlineKeyring returns the keyring of directory, whose earlier keys come from a running replica.
func newOnlineKeyring(ctx context.Context, directory *config.Directory, reader *query.Reader, timeout time.Duration) *envelope.Keyring {
	return newKeyring(directory, envelope.NewParticipantCache(reader).NewDirectory(), func(query []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, _, err := reader.QueryApplication(ctx, query)
		return response, err
	})
}

type verifyFunc = func(*audit.Replica, context.Context, application.Application) (*audit.Report, error)

// newOfflineKeyring returns the keyring for the audit of a stopped replica, and sets replica.OnEpochs and OnParticipants.
// A key is handed over after its payments, so a retired key costs an audit of its own.
func newOfflineKeyring(ctx context.Context, directory *config.Directory, replica *audit.Replica, verify verifyFunc) (*envelope.Keyring, error) {
	var epochs atomic.Pointer[protocol.Epochs]
	epochs.Store(directory.Cluster.GetEpochs())
	var participants atomic.Pointer[protocol.Participants]
	replica.OnEpochs, replica.OnParticipants = epochs.Store, participants.Store
	keys := &envelope.ClusterDirectory{
		EpochDirectory: envelope.EpochDirectory{GetEpochs: epochs.Load},
		FindParticipant: func(index, generation int) (*protocol.Participant, error) {
			if entries := participants.Load().ListEntries(); index < len(entries) && generation < len(entries[index].Generations) {
				return entries[index], nil
			}
			return nil, nil
		},
	}
	if !mayNeedHandovers(directory) {
		return newKeyring(directory, keys, func([]byte) ([]byte, error) { return payment.EncodeHandovers(nil), nil }), nil
	}
	audited, err := ledgerconfig.NewLedger(directory)
	if err != nil {
		return nil, err
	}
	if _, err := verify(new(*replica), ctx, audited); err != nil {
		return nil, err
	}
	return newKeyring(directory, keys, func(query []byte) ([]byte, error) {
		return audited.Query(application.Context{Member: directory.Self.ID}, query)
	}), nil
}

func mayNeedHandovers(directory *config.Directory) bool {
	committee := directory.Cluster.GetEpochs().Latest()
	return committee.Version >= payment.CompactVersion && slices.ContainsFunc(committee.ClientKeys, func(key protocol.ClientKey) bool {
		return key.IsRetired && (int(key.Member) == directory.Self.ID || !committee.IsActive(key.Member))
	})
}
