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

const (
	// handoverInterval is the time between two checks of the gateway's key.
	handoverInterval = 250 * time.Millisecond
	// rotationGracePeriod is how long the gateway leaves a handover to a "keys rotate" in its own directory.
	rotationGracePeriod = 10 * time.Second
)

// earlierKey is a key that the gateway has had, and that the current one may not open yet.
type earlierKey struct {
	key ed25519.PrivateKey
	// replacementTime is when the gateway found that it uses another key.
	replacementTime time.Time
	// wasMissing means that the previous check has found no handover of the key. Its replicas may have been stale.
	wasMissing bool
}

// keepKeysHandedOver hands over each key that a rotation retires, unless "keys rotate" has. That command waits for the
// gateway if only the gateway's host has the key.
func (g *Gateway) keepKeysHandedOver(ctx context.Context, report func(error)) {
	var pending []*earlierKey
	addKey := func(key ed25519.PrivateKey) {
		pending = append(pending, &earlierKey{key: key, replacementTime: time.Now()})
	}
	current := g.client.GetPrivateKey()
	for hasReadFile := false; ctx.Err() == nil; _ = wait.Sleep(ctx, handoverInterval) {
		var readError, handoverError error
		if !hasReadFile {
			// A gateway that starts before gateway.key.next has been renamed never uses the key in gateway.key.
			var installed ed25519.PrivateKey
			installed, readError = g.directory.ReadOptionalKey(config.GatewayKeyFileName)
			hasReadFile = readError == nil
			if installed != nil && !installed.Equal(current) {
				addKey(installed)
			}
		}
		if latest := g.client.GetPrivateKey(); !latest.Equal(current) {
			addKey(current)
			current = latest
		}
		if len(pending) > 0 && (time.Since(pending[0].replacementTime) > rotationGracePeriod || !g.isRotatingInDirectory()) {
			pending, handoverError = g.handOverMissingKeys(ctx, pending, current)
		}
		report(errors.Join(readError, handoverError))
	}
}

// isRotatingInDirectory reports whether "keys rotate" may be about to hand over. It installs the next client key afterwards.
func (g *Gateway) isRotatingInDirectory() bool {
	_, err := os.Stat(filepath.Join(g.directory.Path, config.ClientKeyFileName+config.NextKeySuffix))
	return err == nil
}

// readGatewayKeys returns the keys of the gateway's member.
func (g *Gateway) readGatewayKeys(ctx context.Context, committee *protocol.Committee) (envelope.GatewayKeys, error) {
	if !g.reader.IsParticipant() {
		return envelope.ListGatewayKeys(committee, g.member, nil), nil
	}
	page, err := g.reader.ReadParticipants(ctx, committee.GetParticipantIndex(g.member), 1)
	if err != nil || len(page.Entries) == 0 {
		return nil, err
	}
	return envelope.ListGatewayKeys(committee, g.member, page.Entries[0]), nil
}

// handOverMissingKeys returns those of pending that precede current, and for which it has not found a handover.
func (g *Gateway) handOverMissingKeys(ctx context.Context, pending []*earlierKey, current ed25519.PrivateKey) ([]*earlierKey, error) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	committee := g.client.GetEpochs().Latest()
	if committee.Version < payment.CompactVersion {
		return nil, nil // No envelope names a key that was retired before that version.
	}
	keys, err := g.readGatewayKeys(ctx, committee)
	if err != nil {
		return pending, err
	}
	currentIndex := keys.FindIndex(current)
	if currentIndex < 0 {
		return pending, errors.New("the replicas do not list the gateway's current key yet")
	}
	stored, err := envelope.QueryHandovers(func(query []byte) ([]byte, error) { return g.reader.QueryAgreedAnswer(ctx, query) })
	if err != nil {
		return pending, fmt.Errorf("read the handovers: %w", err)
	}
	recipient := envelope.NumberedKey{Number: keys[currentIndex].Number, Key: current}
	retired := keys[:currentIndex]
	pending = slices.DeleteFunc(pending, func(earlier *earlierKey) bool {
		index := retired.FindIndex(earlier.key)
		return index < 0 || envelope.IsHandedOver(committee.ClusterID, stored, &retired[index], recipient)
	})
	for _, earlier := range pending {
		if !earlier.wasMissing {
			earlier.wasMissing = true
			continue
		}
		numbered := envelope.NumberedKey{Number: retired[retired.FindIndex(earlier.key)].Number, Key: earlier.key}
		if err := g.submitHandover(ctx, envelope.NewHandover(committee.ClusterID, numbered, recipient)); err != nil {
			return pending, fmt.Errorf("hand over gateway key %d: %w", numbered.Number, err)
		}
	}
	return pending, nil
}

func (g *Gateway) submitHandover(ctx context.Context, handover payment.KeyHandover) error {
	reply, err := g.client.Submit(ctx, payment.AppendHandOverKey(nil, handover))
	if err != nil {
		return err
	}
	g.reader.RaiseMinimumSequence(protocol.Sequence(reply.Sequence))
	if result, _ := payment.DecodeResult(reply.Results[0]); result.Reason != payment.ReasonNone {
		_ = wait.Sleep(ctx, handoverTimeout) // The ledger will refuse it again until the next rotation.
		return fmt.Errorf("the ledger's reason is %q", result.Reason)
	}
	g.logger.Info("gateway has handed over its previous key", "key", handover.Key)
	return nil
}
