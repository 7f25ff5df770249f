package gateway

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/gateway/sealing"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const (
	// handoverTimeout bounds a query for the member's earlier keys.
	handoverTimeout = 5 * time.Second
	// participantIdleTimeout is sealing.Config.IdleTimeout of a participant.
	participantIdleTimeout = time.Minute
)

// createSealer sets keyring and sealer.
func (g *Gateway) createSealer(hasRealisticAccounts bool) {
	participants := envelope.NewParticipantCache(g.reader)
	g.keyring = envelope.NewKeyring(envelope.Config{
		ClusterID: g.reader.GetEpochs().Latest().ClusterID, Member: g.member,
		Keys: participants.NewDirectory(), FindPrivateKey: g.directory.LoadKey,
		QueryLedger: func(query []byte) ([]byte, error) {
			ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
			defer cancel()
			return g.reader.QueryAgreedAnswer(ctx, query)
		},
	})
	cluster := g.directory.Cluster
	config := sealing.Config{
		Member: g.member, Keyring: g.keyring, InvalidateKeys: participants.InvalidateKeys, Ledger: g.reader, OrderVersionRead: g.orderVersionRead,
		Generator: payment.AccountGenerator{MemberCount: cluster.CountGenesisMembers(), IsRealistic: hasRealisticAccounts},
	}
	if !cluster.Genesis.HasFile() {
		config.GeneratedCount = int(cluster.Genesis.AccountCount)
	}
	if g.reader.IsParticipant() {
		config.IdleTimeout = participantIdleTimeout
	}
	g.sealer = sealing.New(config)
}

// orderVersionRead returns the version 0 before protocol version 4, which lacks the instruction.
func (g *Gateway) orderVersionRead(ctx context.Context) (protocol.Version, protocol.Sequence, error) {
	reply, err := g.client.Submit(ctx, payment.AppendReadVersion(nil))
	if err != nil {
		return 0, 0, err
	}
	result, err := payment.DecodeResult(reply.Results[0])
	return protocol.Version(result.Generation), protocol.Sequence(reply.Sequence), err
}
