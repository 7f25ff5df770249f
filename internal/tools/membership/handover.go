package membership

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/payment"
)

var errHandoverRefused = errors.New("the key cannot be handed over")

// HandOverKey stores earlier, a gateway key of the member or of a former member whose accounts it owns, in the ledger. The
// holder of the member's current gateway key can then open its envelopes.
func (m *Member) HandOverKey(ctx context.Context, earlier ed25519.PrivateKey) error {
	committee := m.GetEpochs().Latest()
	key, isListed := m.findKeyNumber(earlier)
	if !isListed {
		if _, err := m.ReadParticipants(ctx); err != nil {
			return err
		}
		key, isListed = m.findKeyNumber(earlier)
	}
	current, err := m.directory.LoadGatewayKey(m.getOwnKeys().GatewayKey)
	switch {
	case err != nil:
		return err
	case committee.Version < payment.CompactVersion:
		return fmt.Errorf("%w: the protocol version is %d, expected at least %d", errHandoverRefused, committee.Version, payment.CompactVersion)
	case !isListed:
		return fmt.Errorf("%w: the cluster has never had it", errHandoverRefused)
	case current == nil:
		return fmt.Errorf("%w: %s lacks the member's current gateway key", errHandoverRefused, m.directory.Path)
	case current.Equal(earlier):
		return nil
	case int(key) < len(committee.ClientKeys) && !committee.ClientKeys[key].IsRetired:
		// The X25519 form of a key is its signing scalar, so a handover of client.key would let a gateway vote.
		return fmt.Errorf("%w: it is in force, expected a retired gateway key", errHandoverRefused)
	}
	currentKey, _ := m.findKeyNumber(current)
	handover := envelope.NewHandover(committee.ClusterID, envelope.NumberedKey{Number: key, Key: earlier}, envelope.NumberedKey{Number: currentKey, Key: current})
	reply, err := m.submitAsGateway(ctx, current, payment.AppendHandOverKey(nil, handover))
	if err != nil {
		return fmt.Errorf("hand over gateway key %d: %w", key, err)
	}
	m.client.GetReader().RaiseMinimumSequence(protocol.Sequence(reply.Sequence))
	if result, err := payment.DecodeResult(reply.Results[0]); err != nil || result.Reason != payment.ReasonNone {
		return fmt.Errorf("%w: the ledger's reason is %q", errHandoverRefused, result.Reason)
	}
	return nil
}

// submitAsGateway signs instruction with key, the member's current gateway key.
func (m *Member) submitAsGateway(ctx context.Context, key ed25519.PrivateKey, instruction []byte) (_ client.Result, err error) {
	var connection *client.Client
	if m.directory.IsParticipant() {
		// A participant with two gateways may have only one more connection to each replica.
		m.client.Close()
		defer func() { err = errors.Join(err, m.reopenParticipantClient(m.client.GetPrivateKey())) }()
		connection, err = client.NewParticipant(m.directory, protocol.GatewayKeySlot, key)
	} else {
		connection, err = client.New(m.directory.Cluster.WithEpochs(m.GetEpochs()), key)
	}
	if err != nil {
		return client.Result{}, err
	}
	defer connection.Close()
	return connection.Submit(ctx, instruction)
}

// findKeyNumber searches the committee, the member's own keys and the result of the latest ReadParticipants.
func (m *Member) findKeyNumber(key ed25519.PrivateKey) (_ payment.KeyNumber, exists bool) {
	committee, publicKey := m.GetEpochs().Latest(), signing.PublicKey(config.GetPublicKey(key))
	if id := slices.IndexFunc(committee.ClientKeys, func(listed protocol.ClientKey) bool { return listed.PublicKey == publicKey }); id >= 0 {
		return payment.KeyNumber(id), true
	}
	if m.directory.IsParticipant() {
		if number, exists := envelope.FindParticipantKeyNumber(committee.GetParticipantIndex(m.GetID()), m.ownEntry, publicKey); exists {
			return number, true
		}
	}
	for index, participant := range m.participants {
		if number, exists := envelope.FindParticipantKeyNumber(index, participant, publicKey); exists {
			return number, true
		}
	}
	return 0, false
}
