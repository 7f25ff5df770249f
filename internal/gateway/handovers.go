package gateway

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// handoverInterval is the time between two checks of the gateway's key.
const handoverInterval = 250 * time.Millisecond

// earlierKey is a gateway key that the gateway has had.
type earlierKey struct {
	envelope.NumberedKey
	// wasMissing means that the previous check has found no handover of the key. Its replicas may have been stale.
	wasMissing bool
}

// keepKeysHandedOver hands over each key that a rotation retires, unless "keys rotate" has. That command cannot if only the
// gateway's host has the key. A participant has no such host, since gateway.key authorizes its rotation.
func (g *Gateway) keepKeysHandedOver(ctx context.Context, report func(error)) {
	if g.reader.IsParticipant() {
		return
	}
	var pending []*earlierKey
	// A gateway that starts before gateway.key.next has been renamed never uses the key in gateway.key.
	previous := g.readInstalledKey(ctx, report)
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, handoverInterval) {
		current := g.client.GetPrivateKey()
		committee := g.client.GetEpochs().Latest()
		if !current.Equal(previous) {
			earlier, isListed := findNumberedKey(committee, previous)
			if isListed && committee.IsKeyRetired(protocol.KeyID(earlier.Number)) && committee.Version >= payment.CompactVersion {
				pending = append(pending, &earlierKey{NumberedKey: earlier})
			}
			previous = current
		}
		if len(pending) == 0 || g.isRotatingInDirectory() {
			continue
		}
		var err error
		pending, err = g.handOverMissingKeys(ctx, committee, pending, current)
		report(err)
	}
}

// readInstalledKey returns the key in gateway.key, or nil without that file. It retries a failing key command until ctx ends.
func (g *Gateway) readInstalledKey(ctx context.Context, report func(error)) ed25519.PrivateKey {
	defer report(nil)
	for {
		key, err := config.ReadPrivateKey(filepath.Join(g.directory.Path, config.GatewayKeyFileName))
		if !errors.Is(err, config.ErrKeyCommand) || wait.Sleep(ctx, handoverInterval) != nil {
			return key
		}
		report(err)
	}
}

// findNumberedKey accepts a nil key.
func findNumberedKey(committee *protocol.Committee, key ed25519.PrivateKey) (_ envelope.NumberedKey, isListed bool) {
	if key == nil {
		return envelope.NumberedKey{}, false
	}
	publicKey := config.GetPublicKey(key)
	index := slices.IndexFunc(committee.ClientKeys, func(listed protocol.ClientKey) bool { return config.Hex32(listed.PublicKey) == publicKey })
	return envelope.NumberedKey{Number: payment.KeyNumber(index), Key: key}, index >= 0
}

// isRotatingInDirectory reports whether "keys rotate" may be about to hand over. It installs the next client key afterwards.
func (g *Gateway) isRotatingInDirectory() bool {
	_, err := os.Stat(filepath.Join(g.directory.Path, config.ClientKeyFileName+config.NextKeySuffix))
	return err == nil
}

// handOverMissingKeys returns those of pending for which it has not found a handover.
func (g *Gateway) handOverMissingKeys(ctx context.Context, committee *protocol.Committee, pending []*earlierKey, current ed25519.PrivateKey) ([]*earlierKey, error) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	var stored []payment.KeyHandover
	response, err := g.reader.QueryAgreedAnswer(ctx, payment.AppendQueryHandovers(nil))
	if err == nil {
		stored, err = payment.DecodeHandovers(response)
	}
	if err != nil {
		return pending, fmt.Errorf("read the handovers: %w", err)
	}
	pending = slices.DeleteFunc(pending, func(earlier *earlierKey) bool {
		return slices.ContainsFunc(stored, func(handover payment.KeyHandover) bool { return handover.Key == earlier.Number })
	})
	recipient, _ := findNumberedKey(committee, current) // The client uses only listed keys.
	for _, earlier := range pending {
		if !earlier.wasMissing {
			earlier.wasMissing = true
			continue
		}
		reply, err := g.client.Submit(ctx, payment.AppendHandOverKey(nil, envelope.NewHandover(committee.ClusterID, earlier.NumberedKey, recipient)))
		if err != nil {
			return pending, fmt.Errorf("hand over gateway key %d: %w", earlier.Number, err)
		}
		g.reader.RaiseMinimumSequence(protocol.Sequence(reply.Sequence))
		if result, _ := payment.DecodeResult(reply.Results[0]); result.Reason != payment.ReasonNone {
			_ = wait.Sleep(ctx, handoverTimeout) // The ledger will refuse it again until the next rotation.
			return pending, fmt.Errorf("hand over gateway key %d: the ledger's reason is %q", earlier.Number, result.Reason)
		}
		g.logger.Info("gateway has handed over its previous key", "key", earlier.Number)
	}
	return pending, nil
}
