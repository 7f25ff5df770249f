package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/tools/audit"
)

// newOnlineKeyring returns the keyring of directory, whose earlier keys come from a running replica.
func newOnlineKeyring(ctx context.Context, directory *config.Directory, reader *query.Reader, timeout time.Duration) *envelope.Keyring {
	return envelope.NewKeyring(envelope.Config{
		Member: protocol.MemberID(directory.Self.ID), GetEpochs: reader.GetEpochs, FindKey: directory.FindKey,
		QueryLedger: func(query []byte) ([]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			response, _, err := reader.QueryApplication(ctx, query)
			return response, err
		},
	})
}

// newOfflineKeyring returns the keyring of a stopped replica. A key is handed over after its payments, so a
// retired key costs a second audit.
func newOfflineKeyring(ctx context.Context, directory *config.Directory, replica audit.Replica, verify verifyFunc) *envelope.Keyring {
	auditLedger := sync.OnceValues(func() (*ledger.Ledger, error) {
		audited, err := ledgerconfig.NewLedger(directory)
		if err == nil {
			_, err = verify(&replica, ctx, audited)
		}
		return audited, err
	})
	// The audit locks the replica's data, so it cannot run during the one that reads the payments.
	if hasRetiredKeys(directory) {
		_, _ = auditLedger() // QueryLedger reports the error.
	}
	return envelope.NewKeyring(envelope.Config{
		Member: protocol.MemberID(directory.Self.ID), GetEpochs: directory.Cluster.GetEpochs, FindKey: directory.FindKey,
		QueryLedger: func(query []byte) ([]byte, error) {
			audited, err := auditLedger()
			if err != nil {
				return nil, err
			}
			return audited.Query(application.Context{Member: directory.Self.ID}, query)
		},
	})
}

type verifyFunc = func(*audit.Replica, context.Context, application.Application) (*audit.Report, error)

func hasRetiredKeys(directory *config.Directory) bool {
	return slices.ContainsFunc(directory.Cluster.GetEpochs().Latest().ClientKeys, func(key protocol.ClientKey) bool { return key.IsRetired })
}
