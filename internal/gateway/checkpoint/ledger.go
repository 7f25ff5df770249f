package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const ledgerTimeout = 10 * time.Second

// NewLedger returns the Ledger of the member of connection.
func NewLedger(connection *client.Client) Ledger { return clusterLedger{connection} }

type clusterLedger struct{ connection *client.Client }

func decodeHash(encoded []byte) (protocol.Hash, error) {
	result, err := payment.DecodeResult(encoded)
	if err == nil && result.Reason != payment.ReasonNone {
		err = fmt.Errorf("checkpoints begin with protocol version 3: %w", errors.ErrUnsupported)
	}
	return result.Digest, err
}

func (l clusterLedger) QueryHash(ctx context.Context) (protocol.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	answer, err := l.connection.GetReader().QueryAgreedAnswer(ctx, payment.AppendReadCheckpoint(nil))
	if err != nil {
		return protocol.Hash{}, fmt.Errorf("read the checkpoint's hash: %w", err)
	}
	return decodeHash(answer)
}

func (l clusterLedger) SwapHash(ctx context.Context, previous, next protocol.Hash) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	reply, err := l.connection.Submit(ctx, payment.AppendCommitCheckpoint(nil, previous, next))
	if err != nil {
		return false, fmt.Errorf("commit the checkpoint's hash: %w", err)
	}
	actual, err := decodeHash(reply.Results[0])
	return err == nil && actual == previous, err
}
