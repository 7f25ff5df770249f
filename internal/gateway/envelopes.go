package gateway

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/sealing"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/support/wallclock"
	"mirova.example/viewsync/payment"
)

const (
	// handoverTimeout bounds a query for the member's earlier keys.
	handoverTimeout      = 5 * time.Second
	sessionRetryInterval = 10 * time.Millisecond
)

// createSealer sets keyring and sealer.
func (g *Gateway) createSealer(hasRealisticAccounts bool) {
	participants := envelope.NewParticipantCache(g.reader)
	g.keyring = envelope.NewKeyring(envelope.Config{
		ClusterID: g.reader.GetEpochs().Latest().ClusterID, Member: g.member,
		Keys: participants.NewDirectory(), FindPrivateKey: g.findGatewayKey, OpensOnlyOwnPayments: g.reader.IsParticipant(),
		QueryLedger: func(query []byte) ([]byte, error) {
			ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
			defer cancel()
			return g.reader.QueryAgreedAnswer(ctx, query)
		},
		OrderBarrier: func() error {
			ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
			defer cancel()
			_, sequence, err := g.orderVersionRead(ctx)
			g.reader.RaiseMinimumSequence(sequence)
			return err
		},
	})
	cluster := g.directory.Cluster
	sealerConfig := sealing.Config{
		Member: g.member, Keyring: g.keyring, ConfirmKeys: participants.ConfirmKeys, Ledger: g.reader,
		OrderVersionRead: g.orderVersionRead, ReadClock: wallclock.ReadBootClock,
		Generator: payment.AccountGenerator{MemberCount: cluster.CountGenesisMembers(), IsRealistic: hasRealisticAccounts},
	}
	if !cluster.Genesis.HasFile() {
		sealerConfig.GeneratedCount = int(cluster.Genesis.AccountCount)
	}
	g.sealer = sealing.New(sealerConfig)
}

// findGatewayKey needs no file for the key with which the gateway signs.
func (g *Gateway) findGatewayKey(publicKey [ed25519.PublicKeySize]byte) (ed25519.PrivateKey, error) {
	if key := g.client.GetPrivateKey(); config.GetPublicKey(key) == publicKey {
		return key, nil
	}
	return g.directory.LoadGatewayKey(publicKey)
}

// recordOpener is the dispatch.Opener of the outbox, whose records reach a gateway without passing through its reader.
type recordOpener struct {
	*envelope.Keyring
	*query.Reader
}

// orderVersionRead returns the version 0 before protocol version 4, which lacks the instruction.
func (g *Gateway) orderVersionRead(ctx context.Context) (protocol.Version, protocol.Sequence, error) {
	reply, err := g.client.Submit(ctx, payment.AppendReadVersion(nil))
	// The client learns of an idle session's end only from its next request, and then opens another.
	for errors.Is(err, client.ErrSessionClosed) && g.client.CheckKey() == nil && wait.Sleep(ctx, sessionRetryInterval) == nil {
		reply, err = g.client.Submit(ctx, payment.AppendReadVersion(nil))
	}
	if err != nil {
		return 0, 0, err
	}
	result, err := payment.DecodeResult(reply.Results[0])
	return protocol.Version(result.Generation), protocol.Sequence(reply.Sequence), err
}
