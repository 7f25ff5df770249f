package membership

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/payments/paymentconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

var errHandoverRefused = errors.New("the key cannot be handed over")

// HandOverKey stores earlier, a gateway key of the member or of a former member whose accounts it owns, in the ledger. The
// holder of the member's current gateway key can then open its envelopes.
func (m *Member) HandOverKey(ctx context.Context, earlier ed25519.PrivateKey) error {
	committee := m.GetEpochs().Latest()
	key := findKeyID(committee, earlier)
	current := m.directory.FindKey(m.ListMembers()[m.GetID()].GatewayKey)
	switch {
	case committee.Version < payment.CompactVersion:
		return fmt.Errorf("%w: the protocol version is %d, expected at least %d", errHandoverRefused, committee.Version, payment.CompactVersion)
	case key < 0:
		return fmt.Errorf("%w: the cluster has never had it", errHandoverRefused)
	case current == nil:
		return fmt.Errorf("%w: %s lacks the member's current gateway key", errHandoverRefused, m.directory.Path)
	case current.Equal(earlier):
		return nil
	}
	connection, err := client.New(m.directory.Cluster.WithEpochs(m.GetEpochs()), current)
	if err != nil {
		return err
	}
	defer connection.Close()
	handover := envelope.NewHandover(committee.ClusterID,
		envelope.NumberedKey{Number: payment.KeyNumber(key), Key: earlier}, envelope.NumberedKey{Number: payment.KeyNumber(findKeyID(committee, current)), Key: current})
	reply, err := connection.Submit(ctx, payment.AppendHandOverKey(nil, handover))
	if err != nil {
		return fmt.Errorf("hand over gateway key %d: %w", key, err)
	}
	if result, err := payment.DecodeResult(reply.Results[0]); err != nil || result.Reason != payment.ReasonNone {
		return fmt.Errorf("%w: the ledger's reason is %q", errHandoverRefused, result.Reason)
	}
	return nil
}

// findKeyID returns the index of key in committee.ClientKeys, or -1.
func findKeyID(committee *protocol.Committee, key ed25519.PrivateKey) int {
	return slices.IndexFunc(committee.ClientKeys, func(listed protocol.ClientKey) bool {
		return config.Hex32(listed.PublicKey) == config.GetPublicKey(key)
	})
}

// handOverInstalledKey precedes the replacement of gateway.key. A refusal must not keep a leaked key from being rotated, and
// leaves the key in the member's backup.
func (m *Member) handOverInstalledKey(ctx context.Context) error {
	installed, readError := config.ReadPrivateKey(filepath.Join(m.directory.Path, config.GatewayKeyFileName))
	_, currencyError := paymentconfig.GetCurrency(m.directory.Cluster)
	if hasPaymentKey := readError == nil && currencyError == nil; !hasPaymentKey {
		return nil
	}
	if err := m.HandOverKey(ctx, installed); !errors.Is(err, errHandoverRefused) {
		return err
	}
	return nil
}
